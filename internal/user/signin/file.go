//go:build !js

package signin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

// A File is the path of a Store that all a user's commands share.
type File string

// Update implements Store.
func (f File) Update(ctx context.Context, change func(*State) error) error {
	const tryEvery = 20 * time.Millisecond
	path := string(f)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return fmt.Errorf("keep the sign-in: %w", err)
	}
	lock := flock.New(path + ".lock")
	if _, err := lock.TryLockContext(ctx, tryEvery); err != nil {
		return fmt.Errorf("keep the sign-in: %w", err)
	}
	defer lock.Close()
	before, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var state State
	if json.Unmarshal(before, &state) != nil {
		state = State{} // signing in again mends it
	}
	if err := change(&state); err != nil {
		return err
	}
	after, err := json.Marshal(state)
	if err != nil || bytes.Equal(before, after) {
		return err
	}
	if err := os.WriteFile(path+".new", after, 0o600); err != nil {
		return fmt.Errorf("keep the sign-in: %w", err)
	}
	return os.Rename(path+".new", path)
}
