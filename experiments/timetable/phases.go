package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// A trip is a move that arrived, as the cluster recorded it, with the lab's names for it.
type trip struct {
	*apiv1.Move
	group, node string
}

func (t trip) requested() time.Time { return t.GetRequested().AsTime() }
func (t trip) took() time.Duration  { return t.GetTook().AsDuration() }
func (t trip) ended() time.Time     { return t.requested().Add(t.took()) }

// A phase has its trips in the order in which they ended.
type phase struct {
	name         string
	began, ended time.Time
	trips        []trip
	others       int // moves that did not arrive
}

var (
	phaseLine   = regexp.MustCompile(`^time=(\S+) .*msg="phase (.+): \d+ requests"`)
	startedLine = regexp.MustCompile(`msg=started .* id=(\S+) node=(\S+)`)
	endedLine   = regexp.MustCompile(`msg="move ended" desktop=(\S+)-\d+ id=(\S+) move=(\S*) .* outcome=(\S+)`)
)

func readPhases(logPath, movesPath string) ([]*phase, error) {
	lines, logErr := os.ReadFile(logPath)
	listed, movesErr := os.ReadFile(movesPath)
	var list apiv1.ListMovesResponse
	if err := errors.Join(logErr, movesErr, protojson.Unmarshal(listed, &list)); err != nil {
		return nil, err
	}
	moves := map[[2]string]*apiv1.Move{}
	for _, m := range list.GetMoves() {
		moves[[2]string{m.GetDesktop(), m.GetId()}] = m
	}
	var phases []*phase
	current, hosts := &phase{}, map[string]string{}
	for line := range strings.Lines(string(lines)) {
		if m := phaseLine.FindStringSubmatch(line); m != nil {
			at, err := time.Parse(time.RFC3339, m[1])
			if err != nil {
				return nil, err
			}
			current.ended, current = at, &phase{name: m[2], began: at}
			phases = append(phases, current)
		} else if m := startedLine.FindStringSubmatch(line); m != nil {
			hosts[m[1]] = m[2]
		} else if m := endedLine.FindStringSubmatch(line); m != nil && m[4] != "arrived" {
			current.others++
		} else if m != nil {
			move := moves[[2]string{m[2], m[3]}]
			if move == nil {
				return nil, fmt.Errorf("%s lacks the move %s of %s", movesPath, m[3], m[2])
			}
			current.trips = append(current.trips, trip{Move: move, group: m[1], node: hosts[m[2]]})
		}
	}
	return phases, nil
}
