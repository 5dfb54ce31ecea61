package sim

import (
	"testing"
	"time"
)
