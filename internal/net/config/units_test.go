package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestATimeToKeepIsNeverMinutesByMistake(t *testing.T) {
	for _, text := range []string{"6m", "6M", "1.5m", "1m15d", "6mo", "6months", "1y", "30", "6mins", "999999999d", ""} {
		assert.Error(t, Decode([]byte("keep_deleted = '"+text+"'"), new(Node)), text)
	}
	for text, want := range map[string]time.Duration{
		"6min": 6 * time.Minute, "6m0s": 6 * time.Minute, "1h30m": 90 * time.Minute, "500ms": time.Second / 2, "2d": 48 * time.Hour, "0": 0,
	} {
		var n Node
		assert.NoError(t, Decode([]byte("keep_deleted = '"+text+"'"), &n))
		assert.Equal(t, want, time.Duration(n.KeepDeleted), text)
	}
}
