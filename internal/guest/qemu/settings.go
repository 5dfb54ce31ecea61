package qemu

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"go.yaml.in/yaml/v3"
	"golang.org/x/crypto/ssh"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	// DefaultCPUs is how many processors a guest has unless its Args say otherwise.
	DefaultCPUs = 2
	maxCPUs     = 64
)

// Settings are what a guest's Args say, in TOML.
type Settings struct {
	CPUs     int      `toml:"cpus"`
	SSHKeys  []string `toml:"ssh_keys,omitempty"`  // public, each as in an authorized_keys file; the release before refuses any
	UserData string   `toml:"user_data,omitempty"` // for cloud-init

	// Reseeded counts how often those two have been replaced, and the rest says for whom that was last done, if the desktop had a user.
	Reseeded        int    `toml:"reseeded,omitempty"`
	Owner           string `toml:"owner,omitempty"`
	OwnerGeneration uint64 `toml:"owner_generation,omitempty"`

	Board

	// NoOutward allows the guest no connection of its own. A node that does not know the key refuses the guest, and so lets nothing out either.
	NoOutward bool `toml:"no_outward,omitempty"`
}

// NoOutward reports whether a guest's Args keep it from connecting outwards, as those do that cannot be read.
// Other keys do not matter, so that a guest of another kind is not taken for one whose network is off.
func NoOutward(args string) bool {
	var s Settings
	err := toml.Unmarshal([]byte(args), &s)
	return s.NoOutward || err != nil
}

// ParseSettings reads and checks a guest's Args.
func ParseSettings(args string) (Settings, error) {
	s := Settings{CPUs: DefaultCPUs}
	if err := config.Decode([]byte(args), &s); err != nil {
		return s, fmt.Errorf("the QEMU guest's settings: %w", err)
	}
	if s.CPUs < 1 || s.CPUs > maxCPUs {
		return s, fmt.Errorf("a QEMU guest has from 1 to %d CPUs, not %d", maxCPUs, s.CPUs)
	}
	for i, key := range s.SSHKeys {
		if !isSSHKey(key) {
			return s, fmt.Errorf("SSH key %d is not one public key", i+1)
		}
	}
	return s, s.Check()
}

// Args undoes ParseSettings.
func (s Settings) Args() string {
	text, _ := toml.Marshal(s) // of numbers and strings
	return string(text)
}

func isSSHKey(line string) bool {
	_, _, _, _, err := ssh.ParseAuthorizedKey([]byte(line))
	return err == nil && !strings.ContainsAny(line, "\r\n")
}

// plainText undoes what Windows does to a text file.
func plainText(file []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), file)
	return bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), err
}

// ParseUserData reads a file for cloud-init, also as Windows saves it. It refuses one that cloud-init would pass over in silence.
func ParseUserData(file []byte) (string, error) {
	text, err := plainText(file)
	if err != nil {
		return "", err
	}
	text = bytes.TrimLeft(text, " \t\n")
	var settings map[string]any
	switch {
	case bytes.ContainsRune(text, utf8.RuneError):
		return "", errors.New("it is not text in UTF-8 or UTF-16")
	case bytes.HasPrefix(text, []byte("#cloud-config")):
		err = yaml.Unmarshal(text, &settings)
	case !bytes.HasPrefix(text, []byte("#!")) && !bytes.HasPrefix(text, []byte("## template:")):
		err = errors.New("its first line must be #cloud-config, or begin with #! as a script's does")
	}
	return string(text), err
}

// ParseSSHKeys reads a file such as id_ed25519.pub or authorized_keys, also as Windows saves it. Its errors quote nothing of the file.
func ParseSSHKeys(file []byte) (keys []string, _ error) {
	text, err := plainText(file)
	if err != nil {
		return nil, err
	}
	if bytes.Contains(text, []byte("PRIVATE KEY")) || bytes.HasPrefix(text, []byte("PuTTY-User-Key-File")) {
		return nil, errors.New("it is a private key: give the public one, whose name usually ends in .pub")
	}
	for i, line := range strings.Split(string(text), "\n") {
		if line = strings.TrimSpace(line); isSSHKey(line) {
			keys = append(keys, line)
		} else if line != "" && line[0] != '#' {
			return nil, fmt.Errorf("line %d is not a public key in OpenSSH's form, which starts as ssh-ed25519 AAAA does", i+1)
		}
	}
	if keys == nil {
		return nil, errors.New("it holds no key")
	}
	return keys, nil
}

// Novelty names a setting for which a node of protocol version 5 would refuse the guest, if it has one.
func (s Settings) Novelty() string {
	switch {
	case s.NoOutward:
		return "no outward network"
	case s.IsUEFI():
		return "UEFI"
	case s.Processor == V3:
		return "a processor of " + string(V3)
	case s.UserData != "":
		return "user data"
	}
	return ""
}
