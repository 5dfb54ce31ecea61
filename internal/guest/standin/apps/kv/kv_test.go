package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/apps/apptest"
)

const desktopMemory = 1 << 20

func boot() *apptest.Machine { return apptest.Boot(App{}, desktopMemory, nil) }

func request(words ...string) string {
	var items []reply
	for _, word := range words {
		items = append(items, bulk([]byte(word)))
	}
	return string(array(items...))
}

func ask(c *apptest.Conn, requests string) string {
	c.Send([]byte(requests))
	return string(c.Receive())
}

func TestCommands(t *testing.T) {
	m := boot()
	c := m.Dial()
	for _, exchange := range [][2]string{
		{"PING", "+PONG"},
		{"ping 'it\\'s'", "$4\r\nit's"},
		{`ECHO a"\x41\n b"`, "$5\r\naA\n b"},
		{"GET k", "$-1"},
		{`SET k ""`, "+OK"},
		{"GET k", "$0\r\n"},
		{"INCR k", "-ERR value is not an integer or out of range"},
		{"SET k 1 NX", "$-1"},
		{"SET k 9223372036854775806 XX", "+OK"},
		{"INCR k", ":9223372036854775807"},
		{"INCR k", "-ERR increment or decrement would overflow"},
		{"INCRBY n -5", ":-5"},
		{"DECR n", ":-6"},
		{"MSET a 1 b", "-ERR wrong number of arguments for 'mset' command"},
		{"MSET a 1 b 2", "+OK"},
		{"EXISTS a a z", ":2"},
		{"DEL a a z", ":1"},
		{"DBSIZE", ":3"},
		{"GET", "-ERR wrong number of arguments for 'get' command"},
		{"SET k v EX 1", "-ERR keys do not expire in this store"},
		{`LPUSH "a\r\nb"`, "-ERR unknown command 'LPUSH', with args beginning with: 'a  b' "},
		{"CONFIG GET save", "*2\r\n$4\r\nsave\r\n$0\r\n"},
		{"SELECT 1", "-ERR DB index is out of range"},
		{"FLUSHALL", "+OK"},
		{"GET b", "$-1"},
		{"QUIT", "+OK"},
	} {
		require.False(t, c.Closed())
		require.Equal(t, exchange[1]+"\r\n", ask(c, exchange[0]+"\r\n"), exchange[0])
		m.Move("elsewhere")
	}
	require.True(t, c.Closed())
}

func TestNothingInATransactionRuns(t *testing.T) {
	for end, answer := range map[string]string{"EXEC": "-EXECABORT", "DISCARD": `\+OK`} {
		m := boot()
		c := m.Dial()
		require.Regexp(t, `^\+OK\r\n-ERR this store has no transactions`, ask(c, "SET k 1\nMULTI\n"))
		m.Move("elsewhere")
		require.Equal(t, ":2\r\n", ask(m.Dial(), "INCR k\n"), "another connection is not in it")
		require.Regexp(t, `^(-ERR .*\n){2}`+answer, ask(c, "SET k 0\nFLUSHALL\n"+end+"\n"))
		require.Equal(t, ":3\r\n", ask(c, "INCR k\n"))
	}
}

func TestAProtocolErrorEndsTheConnection(t *testing.T) {
	for input, problem := range map[string]string{
		"*x\r\n":                        "invalid multibulk length",
		"*1\r\n:1\r\n":                  "expected '$', got ':'",
		"*1\r\n$-1\r\n":                 "invalid bulk length",
		"*1\r\n$999999999999\r\n":       "invalid bulk length",
		"get \"a\n":                     "unbalanced quotes in request",
		strings.Repeat("a", maxRequest): "too big inline request",
	} {
		c := boot().Dial()
		require.Equal(t, "+PONG\r\n-ERR Protocol error: "+problem+"\r\n", ask(c, "ping\n"+input))
		require.True(t, c.Closed())
	}
}

func TestAWebPageCannotPostCommands(t *testing.T) {
	m := boot()
	for _, method := range []string{"POST", "PUT"} {
		require.Contains(t, ask(m.Dial(), method+" / HTTP/1.1\r\nHost: localhost\r\n\r\nSET k v\r\n"), "not an HTTP server")
	}
	require.Equal(t, ":0\r\n", ask(m.Dial(), "DBSIZE\n"))
}

func TestTheLargestRequestIsServedAndALargerOneSkipped(t *testing.T) {
	c := boot().Dial()
	value := strings.Repeat("v", maxRequest-len("set k \n"))
	require.Equal(t, "+OK\r\n", ask(c, "set k "+value+"\n"))
	refused := "-ERR request is larger than the limit of 16000 bytes\r\n"
	for _, words := range [][]string{{"set", "k", value}, {"set", "k", strings.Repeat("del k\r\n", 1e5), "xx"}, slices.Repeat([]string{"del"}, 1e4)} {
		require.Equal(t, refused+string(bulk([]byte(value))), ask(c, request(words...)+"get k\n"))
	}
}

func TestAClientThatReadsLateGetsEveryReplyOnce(t *testing.T) {
	c, value := boot().Dial(), strings.Repeat("v", 9000)
	requests, want := request("set", "k", value), "+OK\r\n"
	for i := range 50 {
		requests += "get k\nincr n\n"
		want += string(bulk([]byte(value))) + string(number(i+1))
	}
	c.Send([]byte(requests + "*2\r\n$3\r\nde"))
	c.CloseWrite()
	require.Equal(t, want, string(c.Receive()))
	require.True(t, c.Closed())
}

func TestAFullStoreRefusesWholeCommands(t *testing.T) {
	c := boot().Dial()
	var keys int
	for ask(c, fmt.Sprintf("set %d 0\n", keys)) == "+OK\r\n" {
		keys++
	}
	require.Equal(t, string(replyFull), ask(c, "incr new\n"))
	require.Equal(t, string(replyFull)+"$1\r\n0\r\n", ask(c, "set 0 "+strings.Repeat("v", 100)+"\nget 0\n"))
	require.Equal(t, ":1\r\n:1\r\n", ask(c, "incr 0\ndel 1\n"))
	require.Equal(t, string(replyFull)+string(number(keys-1)), ask(c, "mset a 1 b 2\ndbsize\n"))
	require.Equal(t, "+OK\r\n", ask(c, "mset a 1 0 2\n"))
}

func TestTableIsAMapThatStrandsNoSpace(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, model := tableIn(make([]byte, 1024)), map[string]string{}
		table.seed()
		all := table.freeCells()
		keys := rapid.Map(rapid.IntRange(0, 20), func(n int) string { return strings.Repeat("key", n) })
		used := func() (cells int) {
			for key, value := range model {
				cells += cellsFor(len(key) + len(value))
			}
			return cells
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				key, value := keys.Draw(t, "key"), rapid.StringN(0, 200, -1).Draw(t, "value")
				old, had := model[key]
				model[key] = value
				fits := used() <= all
				require.Equal(t, fits, table.put([]byte(key), []byte(value)))
				if !fits && had {
					model[key] = old
				} else if !fits {
					delete(model, key)
				}
			},
			"delete": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				_, had := model[key]
				require.Equal(t, had, table.delete([]byte(key)))
				delete(model, key)
			},
			"": func(t *rapid.T) {
				require.Equal(t, len(model), table.keys())
				require.Equal(t, all-used(), table.freeCells())
				for key, value := range model {
					require.Equal(t, []byte(value), table.get([]byte(key)))
				}
			},
		})
	})
}

func TestACounterChangesOnePage(t *testing.T) {
	m := boot()
	c := m.Dial()
	for i := range 1000 {
		ask(c, fmt.Sprintf("set %d 0\n", i))
	}
	ask(c, "incr 500\n")
	before := bytes.Clone(m.Memory())
	ask(c, strings.Repeat("incr 500\n", 1000))
	var changed int
	for at := 0; at < len(before); at += page.Size {
		if !bytes.Equal(before[at:][:page.Size], m.Memory()[at:][:page.Size]) {
			changed++
		}
	}
	require.Equal(t, 1, changed)
}

// FuzzServe holds that the replies do not depend on how the input was cut up.
func FuzzServe(f *testing.F) {
	f.Add([]byte(request("set", "k", "1")+"incr k\r\n*0\r\n\nget \"\\x6b\" 'a\\''\n"), uint8(2))
	f.Add([]byte("*2\r\n$3\r\nget\r\n$99999\r\n"), uint8(0))
	f.Add([]byte("*1\r\n\r\n"), uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, size uint8) {
		whole, cut := boot().Dial(), boot().Dial()
		for piece := range slices.Chunk(input, 1+int(size)) {
			cut.Send(piece)
		}
		require.Equal(t, ask(whole, string(input)), string(cut.Receive()))
		require.Equal(t, whole.Closed(), cut.Closed())
	})
}

func BenchmarkPipelinedIncr(b *testing.B) {
	const depth = 100
	c, requests := boot().Dial(), strings.Repeat(request("INCR", "counter"), depth)
	for b.Loop() {
		ask(c, requests)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*depth), "ns/command")
}
