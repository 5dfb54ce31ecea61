package api

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// A field that nothing reads is an option that is accepted and ignored. This goes by names, so it misses one whose name another message's has too.
func TestEveryFieldOfARequestIsRead(t *testing.T) {
	var used []string
	selector := regexp.MustCompile(`\.(?:Get)?([A-Z]\w*)|"(\w+)"`)
	for _, dir := range []string{".", "../lab/forecast"} {
		require.NoError(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "apiv1") {
				return err
			}
			source, err := os.ReadFile(path)
			for _, m := range selector.FindAllSubmatch(source, -1) {
				used = append(used, strings.ToLower(string(m[1])+strings.ReplaceAll(string(m[2]), "_", "")))
			}
			return err
		}))
	}
	messages := apiv1.File_driftdesk_v1_driftdesk_proto.Messages()
	for i := range messages.Len() {
		fields := messages.Get(i).Fields()
		for j := 0; j < fields.Len() && strings.HasSuffix(string(messages.Get(i).Name()), "Request"); j++ {
			if f := fields.Get(j); !isChoice(f) {
				assert.True(t, slices.Contains(used, strings.ToLower(f.JSONName())), "nothing reads %s", f.FullName())
			}
		}
	}
}

// isChoice reports whether a field is one of several, which a switch reads by its type.
func isChoice(f protoreflect.FieldDescriptor) bool {
	return f.ContainingOneof() != nil && !f.ContainingOneof().IsSynthetic()
}
