package replica

import "github.com/driftdesk/driftdesk/internal/storage/store"

// Cargo implements wire.Carrier, so that the loop never copies a write.
func (a Append) Cargo() [][]byte { return store.Cargo(a.Blocks) }

// Load undoes Cargo. The blocks' data stays in cargo.
func (a *Append) Load(cargo []byte) (err error) {
	a.Blocks, err = store.Unload(cargo)
	return err
}
