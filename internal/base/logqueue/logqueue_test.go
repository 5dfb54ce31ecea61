package logqueue

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

type hungFile struct {
	strings.Builder
	healed chan struct{}
}

func (f *hungFile) Write(p []byte) (int, error) {
	<-f.healed
	return f.Builder.Write(p)
}

func text(w io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(w, nil)) }

func TestAHungLogBlocksNobodyAndSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &hungFile{healed: make(chan struct{})}
		log, stop := Start(file, text)
		log.Info("first")
		synctest.Wait()
		for range maxLines + 7 {
			log.Info("more")
		}
		close(file.healed)
		stop()
		require.Equal(t, maxLines, strings.Count(file.String(), "msg=more"))
		require.Regexp(t, `(?s)^[^\n]*msg=first\n.*lines=7\n$`, file.String())
	})
}

func TestAHungLogDoesNotKeepItsDaemonFromStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &hungFile{healed: make(chan struct{})}
		defer close(file.healed)
		log, stop := Start(file, text)
		log.Info("last")
		stop()
		require.Zero(t, file.Len())
	})
}
