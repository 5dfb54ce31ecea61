package main

import "github.com/driftdesk/driftdesk/internal/cli"

var run = cli.Run
