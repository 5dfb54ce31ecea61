package sheet

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const clean = "name,home,work,user,image,memory\nann,north,south,ann.lee,office,1.5GiB\nbob,west,north,,,\n"

func read(t *testing.T, text string) []Row {
	rows, err := Read(strings.NewReader(text), func(string) {})
	require.NoError(t, err, text)
	for i := range rows {
		rows[i].Line = 0
	}
	return rows
}

func TestEveryWayOfSavingGivesTheSameRows(t *testing.T) {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	require.NoError(t, err)
	for _, text := range []string{
		clean, wide, "\ufeff" + clean, "Starters in May,,\n\n" + clean + ",,,\n  \n",
		strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", "\r"), strings.ReplaceAll(clean, ",", " , "),
		"sep=;\n" + strings.ReplaceAll(clean, ",", ";"),
		`;"Work Site";MEMORY; "Desktop";home_site;Image;User;` + "\n;south;1536 MiB;\"ann\";north\u00a0;office;ann.lee\n;north;;bob;west",
	} {
		require.Equal(t, []Row{
			{Name: "ann", Home: "north", Work: "south", User: "ann.lee", Image: "office", Memory: 1536 << 20},
			{Name: "bob", Home: "west", Work: "north"},
		}, read(t, text), text)
	}
}

func TestErrorsNameTheirLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                            "must begin with a header",
		"ann,north,south\n" + clean:   "must begin with a header",
		"PK\x03\x04\x00":              "save the sheet as CSV",
		"name,home,work\n":            "no desktop follows",
		"\nname;home\n":               "line 2: there is no work column",
		"name,home,work,Home":         "line 1: there are two home columns",
		clean + "\nann,a,b":           "line 5: desktop ann is also on line 2",
		clean + "a/b,a,b\nc,,b":       `line 4: column name: name "a/b" .*\nline 5: column home: the cell is empty`,
		clean + "c,a,b,,,512":         `line 4: column memory: "512" must be a size`,
		clean + `c,a,b,,,"1,5GiB"`:    "line 4: column memory",
		clean + "c,a,b,,,1,5GiB":      `line 4: "5GiB" is in column 7`,
		clean + "\"c,a,b\nd,a,b\n":    "line 4: .*quoted",
		strings.Repeat(clean, 200000): "at most 16",
	} {
		rows, err := Read(strings.NewReader(text), func(string) {})
		require.Error(t, err, want)
		require.Regexp(t, want, err.Error())
		require.Empty(t, rows)
	}
}

func TestOtherColumnsAreReportedAndIgnored(t *testing.T) {
	var ignored []string
	rows, err := Read(strings.NewReader("name,Remarks,home,work,memroy\nann,\"new, 1 May\",a,b,1GiB"), func(heading string) { ignored = append(ignored, heading) })
	require.NoError(t, err)
	require.Equal(t, []Row{{Line: 2, Name: "ann", Home: "a", Work: "b"}}, rows)
	require.Equal(t, []string{"Remarks", "memroy"}, ignored)
}

func FuzzRead(f *testing.F) {
	f.Add(clean)
	f.Add("\ufeffTitle\r\n\"Work\";name;home\r\na; \"b\";c\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, err := Read(strings.NewReader(text), func(string) {})
		if err != nil {
			return
		}
		again := "name,home,work,user,image,memory\n"
		for _, r := range rows {
			again += strings.Join([]string{r.Name, r.Home, r.Work, r.User, r.Image, ""}, ",")
			if r.Memory != 0 {
				again += fmt.Sprint(int64(r.Memory))
			}
			again += "\n"
		}
		require.Equal(t, read(t, text), read(t, again))
	})
}
