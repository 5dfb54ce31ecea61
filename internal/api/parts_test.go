package api

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A field that is left out would show only as a panic, in the one call that needs it.
func TestEveryPartIsGivenAllThatItAsksFor(t *testing.T) {
	cfg := Config{RunDir: "run", Scale: 1}
	cfg.Notes.Dir = "notes"
	for f, v := range reflect.ValueOf(&cfg).Elem().Fields() {
		if f.Type.Kind() == reflect.Pointer {
			v.Set(reflect.New(f.Type.Elem()))
		} else if f.Type.Kind() == reflect.Func {
			v.Set(reflect.MakeFunc(f.Type, nil))
		}
	}
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	cfg.Identity, err = authority.Issue("a/1")
	require.NoError(t, err)

	s := newServer(t.Context(), cfg)
	defer s.fleet.Peers.Close()
	for _, part := range []any{s.guard.Config, s.guard.RosterCheck, s.local, s.fleet, s.views, s.survey, s.spelling, s.images, s.drains, s.members, s.rescue} {
		for f, v := range reflect.Indirect(reflect.ValueOf(part)).Fields() {
			assert.False(t, f.IsExported() && v.IsZero(), "%T has no %s", part, f.Name)
		}
	}
}
