package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/storage/image/qcow2"
	"github.com/driftdesk/driftdesk/internal/storage/image/source"
)

// export fills a file. For an increment, the label has its backing file.
func export(ctx context.Context, api *client.Client, q *apiv1.ExportDiskRequest, f *os.File, format string, label qcow2.Label) error {
	var packed *qcow2.Writer
	err := api.Export(ctx, q, func(head *apiv1.ExportDiskResponse) (_ io.WriterAt, err error) {
		size := int64(head.GetSizeBytes())
		if err := f.Truncate(0); err != nil || format == "raw" {
			return f, cmp.Or(err, f.Truncate(size))
		}
		switch label.Content = head.GetContent(); {
		case q.GetSince() == "":
			packed = qcow2.NewWriter(f, size)
			packed.Label = label
		case label.BackingContent != head.GetSinceContent():
			err = exitf(exitRefused, "%s is not an export of snapshot %s, so the changes since that cannot go on it", label.BackingFile, q.GetSince())
		default:
			label.BackingContent = head.GetSinceContent()
			packed, err = qcow2.NewIncrement(f, size, label)
		}
		return packed, err
	})
	if err != nil || packed == nil {
		return err
	}
	if err := packed.Finish(); err != nil || label.Content == "" && label.BackingFile == "" { // so it can be no part of a chain
		return err
	}
	written, err := source.OpenChain(f.Name(), source.Qcow2)
	if err != nil {
		return err
	}
	defer written.Close()
	if packed.Label.Digest, err = written.Digest(ctx); err != nil {
		return err
	}
	return packed.WriteHeader()
}

// labelOn begins the label of an increment that will be at path. It refuses a backing file whose own chain is not whole.
func labelOn(backing, path string) (label qcow2.Label, _ error) {
	earlier, err := source.OpenChain(backing, source.Qcow2)
	if err != nil {
		return label, err
	}
	defer earlier.Close()
	from, errFrom := realFolder(path)
	to, errTo := realFolder(backing)
	label.BackingFile, err = filepath.Rel(from, filepath.Join(to, filepath.Base(backing)))
	if label.BackingContent = earlier.Label().Content; strings.Contains(label.BackingFile, ":") { // QEMU would take "09:00.qcow2" for a protocol
		label.BackingFile = "./" + label.BackingFile
	}
	return label, cmp.Or(errFrom, errTo, err)
}

func realFolder(path string) (string, error) {
	folder, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(folder)
}
