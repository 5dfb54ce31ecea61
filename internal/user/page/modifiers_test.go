//go:build external

package page

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runScript runs a script that follows one of the page's modules.
func runScript(t *testing.T, file, script string) {
	module, err := os.ReadFile("static/" + file)
	require.NoError(t, err)
	cmd := exec.CommandContext(t.Context(), "node", "--input-type=module")
	cmd.Stdin = strings.NewReader(string(module) + script)
	said, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", said)
}

func TestAModifierWhoseReleaseThePageMissedIsReleasedBeforeTheNextKeyOrClick(t *testing.T) {
	runScript(t, "modifiers.js", `
		import { equal } from 'node:assert'
		const press = (key, code, ...held) => released({ key, code, getModifierState: state => held.includes(state) }).map(k => k.code).join()

		equal(press('Alt', 'AltLeft', 'Alt'), '')
		equal(press('f', 'KeyF', 'Alt'), '')
		equal(press('Shift', 'ShiftLeft', 'Shift'), '')
		equal(press('A', 'KeyA', 'Shift'), 'AltLeft')
		equal(press(), 'ShiftLeft', 'a click')
		equal(press('a', 'KeyA'), '')

		press('Control', 'ControlLeft', 'Control')
		press('AltGraph', 'AltRight', 'AltGraph')
		equal(press('@', 'KeyQ', 'AltGraph'), '', 'AltGr, as Windows sends it')
	`)
}
