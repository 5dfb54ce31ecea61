package guest

import (
	"crypto/sha256"
	"encoding/hex"
)

// ArgsDigest stands for a guest's Args, which may be long, where they need only be compared.
func ArgsDigest(args string) string {
	sum := sha256.Sum256([]byte(args))
	return hex.EncodeToString(sum[:8])
}
