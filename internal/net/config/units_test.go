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

func TestARateInBytesIsNotTakenForBits(t *testing.T) {
	for text, want := range map[string]Mbit{
		"100MBps": 800, "100 MB/s": 800, "1GBps": 8000, "100Mbps": 100, "100MBit/s": 100, "100MBIT": 100,
		"100MBPS": 0, "100MB/S": 0, "100MB": 0, "1.000Mbit": 0, "1.000MB/s": 0,
	} {
		var rate Mbit
		assert.Equal(t, want == 0, rate.UnmarshalText([]byte(text)) != nil, text)
		assert.Equal(t, want, rate, text)
	}
}

func TestASettingThatCannotBeMeantIsRefused(t *testing.T) {
	for line, want := range map[string]string{
		`standby_quota = 0`:     "standby_quota must be",
		`standby_quota = "0GB"`: "standby_quota must be",
		`standby_quota = 500`:   "standby_quota must be",
		`memory = 65536`:        "with its unit",
		`memory = "65.536MiB"`:  "decimals or thousands",
		`qemu = ""`:             "cannot be empty",
	} {
		_, err := Load(written(t, "name = 'a/1'\n"+line))
		assert.ErrorContains(t, err, want, line)
	}
}
