package lab

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/move/send"
)

// noteMissedWrites fails a run that has ended for each missed write in a node's log, even one that a pause's check has made harmless.
func (r *run) noteMissedWrites(path string) error {
	log, err := os.Open(path)
	if err != nil {
		return err
	}
	defer log.Close()
	const longestLine = 1 << 30
	lines := bufio.NewScanner(log)
	for lines.Buffer(nil, longestLine); lines.Scan(); {
		if bytes.Contains(lines.Bytes(), []byte(send.MissedWrite)) {
			r.violations = append(r.violations, report.Violation{Promise: check.SameState, Detail: filepath.Base(path) + " has: " + lines.Text()})
		}
	}
	return lines.Err()
}
