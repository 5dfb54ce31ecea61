package ledger

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// CBOR would drop both without a word.
func TestNoTwoFieldsOfADesktopShareAName(t *testing.T) {
	seen := map[string]bool{}
	var walk func(reflect.Type)
	walk = func(group reflect.Type) {
		for field := range group.Fields() {
			if field.Anonymous {
				walk(field.Type)
				continue
			}
			require.False(t, seen[field.Name], field.Name)
			seen[field.Name] = true
		}
	}
	walk(reflect.TypeFor[Desktop]())
}
