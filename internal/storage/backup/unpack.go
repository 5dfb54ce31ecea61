package backup

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// Unpack writes what Archive saved into an empty folder, and syncs nothing. It refuses a tar file that is cut short, or that reaches outside the folder.
func Unpack(ctx context.Context, r io.Reader, dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	tape := &watchedTape{ctx: ctx, r: r}
	for archive := tar.NewReader(tape); ; {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF) && tape.ranOut: // the reader takes a cut between two entries for the end
			return io.ErrUnexpectedEOF
		case errors.Is(err, io.EOF):
			return errIfMore(tape)
		case err != nil:
			return err
		}
		if err := extract(root, header, archive); err != nil {
			return fmt.Errorf("%.200q: %w", header.Name, err)
		}
	}
}

// errIfMore refuses bytes after the end, which Archive never writes. The reader takes any zeros for the end, such as those of an interrupted copy.
func errIfMore(r io.Reader) error {
	switch _, err := io.ReadFull(r, make([]byte, 1)); {
	case err == nil:
		return errors.New("it goes on after an end mark, so zeros may have replaced a part of it")
	case errors.Is(err, io.EOF):
		return nil
	default:
		return err
	}
}

func extract(root *os.Root, header *tar.Header, content io.Reader) error {
	name, mode := filepath.Clean(header.Name), header.FileInfo().Mode().Perm()
	switch header.Typeflag {
	case tar.TypeDir:
		return root.MkdirAll(name, mode|0o700)
	case tar.TypeLink:
		return root.Link(header.Linkname, name)
	case tar.TypeReg:
		file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, content)
		return errors.Join(err, file.Close())
	}
	return errors.New("it is neither a file nor a folder")
}

type watchedTape struct {
	ctx    context.Context
	r      io.Reader
	ranOut bool // a read has found nothing left
}

func (t *watchedTape) Read(p []byte) (int, error) {
	if err := t.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := t.r.Read(p)
	t.ranOut = n == 0 && errors.Is(err, io.EOF)
	return n, err
}
