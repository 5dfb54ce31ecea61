package portable

import (
	"os"
	"os/signal"
	"syscall"
)

// OutliveReaders is for commands that serve. Go would end them at their first line into a pipe whose reader has gone.
// Ignoring the signal would do too, but children would inherit that.
func OutliveReaders() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
