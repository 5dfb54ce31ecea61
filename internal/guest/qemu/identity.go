package qemu

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/kdomanski/iso9660"

	"github.com/driftdesk/driftdesk/internal/guest"
)

// An identity is what tells a guest from every other. It follows from the desktop's, so it is the same at every node and in every boot.
type identity [sha256.Size]byte

func identityOf(c guest.Config) identity {
	return sha256.Sum256([]byte("driftdesk guest " + c.Desktop + "/" + c.DesktopID))
}

// mac is a locally administered address.
func (id identity) mac() net.HardwareAddr { return append([]byte{0x02}, id[16:21]...) }

// uuid is of version 8, which leaves its other bits to its maker.
func (id identity) uuid() string {
	id[6], id[8] = id[6]&0x0f|0x80, id[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:16])
}

// writeSeed makes the disk from which cloud-init's NoCloud source takes a guest's name and keys.
// Each node makes its own. They differ only in their dates, so a guest may move while it reads one.
func writeSeed(path string, c guest.Config, s Settings) error {
	instance := identityOf(c).uuid()
	if s.Reseeded != 0 { // cloud-init takes keys and user data only once for each instance
		instance += fmt.Sprint("-", s.Reseeded)
	}
	metadata, err := json.Marshal(map[string]any{ // JSON is YAML
		"instance-id": instance, "local-hostname": c.Desktop, "public-keys": append([]string{}, s.SSHKeys...),
	})
	if err != nil {
		return err
	}
	w, err := iso9660.NewWriter()
	if err != nil {
		return err
	}
	var image bytes.Buffer
	err = errors.Join(
		w.AddFile(bytes.NewReader(metadata), "meta-data"),
		w.AddFile(strings.NewReader(cmp.Or(s.UserData, "#cloud-config\n{}\n")), "user-data"),
		w.WriteTo(&image, "cidata"),
		w.Cleanup(),
	)
	if err != nil {
		return fmt.Errorf("make the guest's cloud-init seed: %w", err)
	}
	return os.WriteFile(path, image.Bytes(), 0o600)
}
