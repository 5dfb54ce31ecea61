package office

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"fmt"
	"image/png"
	"io"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	patience = 20 * time.Minute // for any one answer; booting takes about four
	maxLine  = 32 << 20         // holds a picture of the screen
)

// Beat is the byte that the desktop prints every 10 ms, among its other output, once "pulse" has been started.
const Beat = 1

// A Desktop talks to guest/desktop.sh on the guest's second serial port, a line at a time.
type Desktop struct {
	input  io.Writer
	output *bufio.Scanner
	kill   func()
	log    *slog.Logger
}

// NewDesktop takes the two directions of the port. Calling kill must end the output.
func NewDesktop(input io.Writer, output io.Reader, kill func(), log *slog.Logger) *Desktop {
	d := &Desktop{input: input, output: bufio.NewScanner(output), kill: kill, log: log}
	d.output.Buffer(nil, maxLine)
	return d
}

// AwaitReady returns once the guest has booted, and has opened and used each application.
func (d *Desktop) AwaitReady() error {
	_, err := d.await("READY")
	return err
}

// Start begins the pulse, or an activity in place of the last.
func (d *Desktop) Start(activity string) error {
	_, err := d.ask(activity, "STARTED")
	return err
}

// Fill gives the desktop the user's files from a server, unless it has them, and opens as much as a busy user would.
func (d *Desktop) Fill(seed uint, server string) error {
	_, err := d.ask(fmt.Sprint("fill ", seed, " ", server), "FILLED")
	return err
}

// Reboot has the guest restart itself, which does not clear its memory, and returns when it is ready again.
func (d *Desktop) Reboot() error {
	_, err := d.ask("reboot", "READY")
	return err
}

// Check ends the activity. It fails unless each application is still the process that it was, and responds to the keyboard.
func (d *Desktop) Check() error {
	fault, err := d.ask("check", "FAULT")
	if err == nil && fault != "none" {
		err = fmt.Errorf("the desktop's applications failed their check: %s", fault)
	}
	return err
}

// SaveScreen writes a picture of the active window to a PNG file.
func (d *Desktop) SaveScreen(path string) error {
	text, err := d.ask("shot", "SHOT")
	if err != nil {
		return err
	}
	dump, err := zstd.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(text)))
	if err != nil {
		return err
	}
	defer dump.Close()
	picture, err := decodeXWD(dump)
	if err != nil {
		return fmt.Errorf("read the picture of the screen: %w", err)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return cmp.Or(png.Encode(file, picture), file.Close())
}

// await returns the second word of the next line whose first is word, and logs the lines before it.
func (d *Desktop) await(word string) (string, error) {
	defer time.AfterFunc(patience, d.kill).Stop()
	for d.output.Scan() {
		if fields := strings.Fields(d.output.Text()); len(fields) > 1 && fields[0] == word {
			return fields[1], nil
		}
		d.log.Info("desktop", "said", strings.TrimSpace(d.output.Text()))
	}
	return "", fmt.Errorf("the guest ended, or took over %v, before it said %s: %w",
		patience, word, cmp.Or(d.output.Err(), io.ErrUnexpectedEOF))
}

func (d *Desktop) ask(command, answer string) (string, error) {
	if _, err := fmt.Fprintln(d.input, command); err != nil {
		return "", fmt.Errorf("tell the desktop %q: %w", command, err)
	}
	return d.await(answer)
}
