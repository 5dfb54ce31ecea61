package portable

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"unicode"
	"unicode/utf16"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// A Printer writes a command's result: the message itself with --json, and otherwise what plain writes.
type Printer func(m proto.Message, plain func(io.Writer)) error

// JSONFlag adds --json to cmd.
func JSONFlag(cmd *cobra.Command) Printer {
	wanted := cmd.Flags().Bool("json", false, "print JSON")
	return func(m proto.Message, plain func(io.Writer)) error {
		var out bytes.Buffer
		if !*wanted {
			plain(&out)
		} else if err := appendJSON(&out, m); err != nil {
			return err
		}
		_, err := out.WriteTo(cmd.OutOrStdout())
		return err
	}
}

// appendJSON indents by itself, since protojson varies its white space on purpose, and
// escapes the control characters that JSON allows but a terminal would obey.
func appendJSON(out *bytes.Buffer, m proto.Message) error {
	compact, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m)
	if err != nil {
		return err
	}
	var indented bytes.Buffer
	if err := json.Indent(&indented, compact, "", "  "); err != nil {
		return err
	}
	for _, r := range indented.String() + "\n" {
		if r == '\n' || unicode.IsGraphic(r) {
			out.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(out, `\u%04x`, unit)
		}
	}
	return nil
}
