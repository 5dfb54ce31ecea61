package outbound

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const forA, forAAAA, forZone = "\x02db\x00\x00\x01\x00\x01", "\x02db\x00\x00\x1c\x00\x01", "\x02db\x00\x00\xfc\x00\x01"

func dnsMessage(code byte, question string, records ...string) string {
	m := "id\x81" + string([]byte{code, 0, 1, 0, byte(len(records)), 0, 0, 0, 0}) + question
	for _, r := range records {
		m += "\xc0\x0c" + r[:2] + string([]byte{0, 1, 0, 0, 0, 0, 0, byte(len(r) - 2)}) + r[2:]
	}
	return m
}

// answered returns what a guest gets of a name server's answer, and whether that was asked.
func answered(t *testing.T, allow []config.Target, udp bool, question, answer string) (string, bool) {
	var asked atomic.Bool
	over, cfg := transport{udp}, mockServers(good)
	cfg.Allow, cfg.Dial = allow, func(context.Context, string, string) (net.Conn, error) {
		asked.Store(true)
		ours, theirs := newDuplex()
		go func() {
			defer ours.Close()
			for over.read(ours) != nil {
				_ = over.write(ours, []byte(answer))
			}
		}()
		return theirs, nil
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	cfg.Nodes = noNodes
	guest := server{Config: cfg, failed: new(sync.Map)}.connectToNames(t.Context(), udp, cfg.NameServers, &workers)
	defer guest.Close()
	require.NoError(t, over.write(guest, []byte(dnsMessage(0, question))))
	return string(over.read(guest)), asked.Load()
}

func noNodes(context.Context) (Nodes, error) { return Nodes{}, nil }

var database = config.Target{Range: netip.MustParsePrefix("10.5.0.0/16"), Port: 5432}

func TestAGuestLearnsNoPrivateAddressThatItMayNotReach(t *testing.T) {
	const closed, open, public, blank = "\x00\x01\x0a\x04\x00\x09", "\x00\x01\x0a\x05\x00\x09", "\x00\x01\xc0\x00\x02\x07", "\xff\x00\x00\x00\x00\x00"
	const name, reverse, zeros = "\x00\x0c\x02db\x00", "\x0210\x07IN-ADDR\x04arpa\x00\x00\x0c\x00\x01", "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	for i, c := range []struct {
		question  string
		has, gets []string
	}{
		{forA, []string{closed}, nil},
		{forA, []string{open, public}, []string{open, public}},
		{forA, []string{closed, public}, []string{blank, public}},
		{forAAAA, []string{"\x00\x1c\xfd\x00\x00\x01" + zeros}, []string{blank + zeros}},
		{forZone, []string{name, closed}, []string{name, blank}},
		{"\x019\x010\x014" + reverse, []string{name}, nil},
		{"\x019\x010\x015" + reverse, []string{name}, []string{name}},
	} {
		want := dnsMessage(0, c.question, c.gets...)
		if c.gets == nil {
			want = dnsMessage(noSuchName, c.question)
		}
		for _, udp := range []bool{true, false} {
			got, _ := answered(t, []config.Target{{Public: true}, database}, udp, c.question, dnsMessage(0, c.question, c.has...))
			require.Equal(t, want, got, i)
		}
	}
}

func TestAGuestThatMayNotReachTheInternetSendsItNoQuestion(t *testing.T) {
	const question = "\x06secret\x07example\x03com\x00\x00\x01\x00\x01"
	_, asked := answered(t, []config.Target{database}, true, question, dnsMessage(noSuchName, question))
	openbug.Shows(t, "guest-dns-leak", func(t openbug.T) { require.False(t, asked) })
}

func FuzzCensor(f *testing.F) {
	f.Add([]byte(dnsMessage(0, forA, "\x00\x01\x0a\x04\x00\x09", "\x00\x01\xc0\x00\x02\x07")))
	f.Fuzz(func(t *testing.T, m []byte) {
		s := server{Config: Config{Nodes: noNodes}}
		once := string(s.censor(t.Context(), []byte(string(m))))
		require.Equal(t, once, string(s.censor(t.Context(), []byte(once))), "nothing is left to hide")
	})
}
