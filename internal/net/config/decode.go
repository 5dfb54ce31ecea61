// Package config reads and writes the TOML files that set up nodes and clients.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// Decode reads a TOML document into v, leaving alone the fields that it does not set.
// It takes a byte order mark and CRLF. An unknown key or a bad value is an error that names its line.
func Decode(data []byte, v any) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().EnableUnmarshalerInterface().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		errs := make([]error, len(unknown.Errors))
		for i, e := range unknown.Errors {
			line, _ := e.Position()
			errs[i] = fmt.Errorf("line %d: unknown key %q", line, strings.Join(e.Key(), "."))
		}
		return errors.Join(errs...)
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d: %s", line, strings.TrimPrefix(bad.Error(), "toml: "))
	}
	return err
}

// load decodes a file into v and then calls finish. Every error names the file.
func load(path string, v any, finish func(data []byte) error) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err = Decode(data, v); err == nil {
		err = finish(data)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func save(path string, v any) error {
	data, err := toml.Marshal(v)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return vfs.WriteFile(vfs.OS, path, data)
}
