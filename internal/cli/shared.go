package cli

import "github.com/driftdesk/driftdesk/internal/cli/portable"

// Short names for what every command takes from package portable.
const (
	exitFailed      = portable.ExitFailed
	exitUsage       = portable.ExitUsage
	exitRefused     = portable.ExitRefused
	exitUnreachable = portable.ExitUnreachable
	exitInterrupted = portable.ExitInterrupted
	throughFlag     = portable.ThroughFlag
	clientVariable  = portable.ClientVariable
)

var (
	exitf        = portable.Exitf
	takes        = portable.Takes
	requiredFlag = portable.RequiredFlag
	remote       = portable.Remote
	jsonFlag     = portable.JSONFlag
	patienceFlag = portable.PatienceFlag
	splitAddress = portable.SplitAddress
	incomplete   = portable.Incomplete
)

type printer = portable.Printer
