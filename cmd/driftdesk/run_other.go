//go:build !linux && !js

package main

import "github.com/driftdesk/driftdesk/internal/cli/portable"

var run = portable.Run
