//go:build external

package roster

import "testing"

func TestNewsReachesAThousandNodes(t *testing.T) { spread(t, 100, 10) }
