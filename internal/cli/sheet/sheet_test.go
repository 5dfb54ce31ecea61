package sheet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const clean = "name,home,work,user,image,memory\nann,north,south,ann.lee,office,1.5GiB\nbob,west,north,,,\n"

var desktops = Options{Required: []Column{Name, Home, Work}, Ignored: func(string) {}}

func read(t *testing.T, text string) []Row {
	rows, err := Read(strings.NewReader(text), desktops)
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
		"":                                 "must begin with a header",
		"ann,north,south\n" + clean:        "must begin with a header",
		"PK\x03\x04\x00":                   "save the sheet as CSV",
		"name,home,work\n":                 "no desktop follows",
		clean + "ANN,a,b":                  "line 4: desktop ANN is also on line 2",
		"name,home,work,cpus\na,b,c,2.5":   "line 2: column cpus",
		"name,home,work,guest\na,b,c,xen":  "line 2: column guest",
		"name,home,work,User,Login\na,b,c": "two user columns",
		"\nname;home\n":                    "line 2: there is no work column",
		"name,home,work,Home":              "line 1: there are two home columns",
		clean + "\nann,a,b":                "line 5: desktop ann is also on line 2",
		clean + "a/b,a,b\nc,,b":            `line 4: column name: name "a/b" .*\nline 5: column home: the cell is empty`,
		clean + "c,a,b,,,512":              `line 4: column memory: "512" must be a size`,
		clean + `c,a,b,,,"1,5GiB"`:         "line 4: column memory",
		clean + "c,a,b,,,1,5GiB":           `line 4: "5GiB" is in column 7`,
		clean + "\"c,a,b\nd,a,b\n":         "line 4: .*quoted",
		strings.Repeat(clean, 200000):      "at most 16",
	} {
		rows, err := Read(strings.NewReader(text), desktops)
		require.Error(t, err, want)
		require.Regexp(t, want, err.Error())
		require.Empty(t, rows)
	}
}

func TestHeadingsAreReadAsTheirAuthorsMeantThem(t *testing.T) {
	want := []Row{{Name: "NL-1", Home: "Harbor", Work: "b", User: "o'neil@example.org", Memory: 2 << 30, Guest: "qemu", CPUs: 4}}
	for _, text := range []string{
		"Full name,Desktop,Username,Home Site,Work Site,RAM,Guest,CPUs\nO Neil,NL-1,o'neil@example.org,Harbor,b,2 GiB,qemu,4",
		"Staff, May\nName,Desktop name,Owner,Home,Work,Memory (GiB),Kind,vCPUs\nO Neil,NL-1,o'neil@example.org,Harbor,b,2,QEMU,4.0",
		"VM|Name|Login|home_site|work_site|ram_mib|Guest type|# Cores\nNL-1|O Neil|o'neil@example.org|Harbor|b|2048|Qemu|4",
	} {
		require.Equal(t, want, read(t, text), text)
	}
}

func TestOtherColumnsAreReportedAndIgnored(t *testing.T) {
	var ignored []string
	options := desktops
	options.Ignore, options.Ignored = []string{"disk"}, func(heading string) { ignored = append(ignored, heading) }
	rows, err := Read(strings.NewReader("name,Remarks,home,work,Work phone,user,User email,Disk,Cost centre,Team\nann,\"new, 1 May\",a,b,1,ann,a@b,1GiB,7,x"), options)
	require.NoError(t, err)
	require.Equal(t, []Row{{Line: 2, Name: "ann", Home: "a", Work: "b", User: "ann"}}, rows)
	require.Equal(t, []string{"Remarks", "Work phone", "User email", "Cost centre", "Team"}, ignored)
}

func TestAColumnThatMayBeASettingIsNeverPassedOver(t *testing.T) {
	for column, want := range map[string]string{
		"memroy\n1": "meant as memory", "Size\n8 GB": "meant as memory", "RAM needed\n8": "meant as memory", "uesr\nann": "meant as user",
		"E-mail\na@b": "meant as user", "Type\nqemu": "meant as guest", "No. of CPUs\n4": "meant as cpus", "OS\ndebian": "meant as image",
		"Disk size\n60 GB": "a sheet cannot make", "Workload\noff": "a sheet cannot make",
	} {
		_, err := Read(strings.NewReader("name,home,work,"+strings.Replace(column, "\n", "\nann,a,b,", 1)), desktops)
		require.ErrorContains(t, err, want, column)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(clean)
	f.Add("\ufeffTitle\r\n\"Work\";name;home\r\na; \"b\";c\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, err := Read(strings.NewReader(text), desktops)
		if err != nil {
			return
		}
		again := "name,home,work,user,image,guest,cpus,memory\n"
		for _, r := range rows {
			again += strings.Join([]string{r.Name, r.Home, r.Work, r.User, r.Image, r.Guest, strings.TrimPrefix(fmt.Sprint(r.CPUs), "0"), ""}, ",")
			if r.Memory != 0 {
				again += fmt.Sprint(int64(r.Memory))
			}
			again += "\n"
		}
		require.Equal(t, read(t, text), read(t, again))
	})
}

func TestAQuoteSwallowsNoRow(t *testing.T) {
	for _, rows := range []string{
		"ben,a,b,\"\ncat,a,b,\"\n", "ben, a, b, \" \ncat, a, b, \"\n", "ben,a,b,\",x\ncat,a,b,\",y\n",
		"ben,a,b,\"Sales\ncat,a,b,Screen 24\"\n", "ben,a,b,\"\ncat,a,b\ndan,a,b,\"\n",
	} {
		for _, separator := range []string{",", ";", "\t"} {
			_, err := Read(strings.NewReader(strings.ReplaceAll("name,home,work,Team,Remarks\n"+rows, ",", separator)), desktops)
			require.ErrorContains(t, err, "line 2: ", "%q with %q", rows, separator)
		}
	}
	_, err := Read(strings.NewReader("Team,name,home,work\nSales,ann,a,b\n\",ben,a,b\n\",cat,a,b\n"), desktops)
	require.ErrorContains(t, err, "line 3: ")
	require.Len(t, read(t, "name,home,work,Address\nben,a,b,\"1 High St,\nLeeds, Yorkshire, UK\n\"\ncat,a,b,\"\"\"\"\n"), 2)
}

func TestAPointThatMayMarkThousandsIsRefused(t *testing.T) {
	for _, cell := range []string{"2.048", "16.384 MB"} {
		_, err := Read(strings.NewReader("name;home;work;RAM (MiB)\neve;a;b;"+cell), desktops)
		require.ErrorContains(t, err, "line 2: column memory")
	}
	require.EqualValues(t, 128<<20, read(t, "name;home;work;RAM (GiB)\neve;a;b;0.125")[0].Memory)
}

func TestATitleMayHaveCommas(t *testing.T) {
	for _, title := range []string{"New starters, 9 January, 2027\n", "Staff list,Printed:,09/01/2027,Page 1\nBy name, home, and work place\n"} {
		require.Equal(t, read(t, clean), read(t, title+clean))
	}
	for _, row := range []string{"cy,north,south", "cy smith,north,south", "cy,north,"} {
		_, err := Read(strings.NewReader("Staff\n"+row+"\n"+clean), desktops)
		require.ErrorContains(t, err, "line 2: ", row)
	}
}

func TestACellHasAnyNumberOfSSHKeys(t *testing.T) {
	key := "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAI" + strings.Repeat("A", 43)
	rows, err := Read(strings.NewReader("name,SSH key\r\na,\""+key+" one\r\n"+key+" two\"\r\nb,\r\n"), Options{Required: []Column{Name}})
	require.NoError(t, err)
	require.Equal(t, []string{key + " one\n" + key + " two", ""}, []string{rows[0].SSHKeys, rows[1].SSHKeys})
	_, err = Read(strings.NewReader("name,public key\na,"+key[:40]), Options{Required: []Column{Name}})
	require.ErrorContains(t, err, "line 2: column ssh key")
}

func TestAnEmptyCellOfSleepAfterIsNotNever(t *testing.T) {
	rows := read(t, "name,home,work,Sleep After\nann,a,b,30 min\nbob,a,b,Never\ncy,a,b,\n")
	require.Equal(t, []*time.Duration{new(30 * time.Minute), new(time.Duration), nil}, []*time.Duration{rows[0].SleepAfter, rows[1].SleepAfter, rows[2].SleepAfter})
	for _, cell := range []string{"30", "yes", "31d", "5ms", "1 30m"} {
		_, err := Read(strings.NewReader("name,home,work,sleep after\nann,a,b,"+cell), desktops)
		require.ErrorContains(t, err, "line 2: column sleep after", cell)
	}
}
