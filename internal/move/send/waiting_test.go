package send

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestTheNeedOfARoundThatWaitsGrowsOnceByWhatTheDesktopChanges(t *testing.T) {
	const need, price = 1 << 20, 1000
	tr := newTransfer(t)
	tr.sender.mirror = (&source.Source{Record: new(ledger.Desktop)}).Mirror("b", protocol.Trees{})
	tr.plan.perPage[protocol.Memory] = price
	tr.want(policy.Need{Class: policy.AheadClass, Bytes: need}) // which is never granted
	planned, now := hashtree.New(4), hashtree.New(4)
	now.Set(1, page.Hash{1})
	var scans atomic.Int32
	stop := tr.keepNeedTrue(t.Context(), protocol.Trees{protocol.Memory: planned}, func(bool) (protocol.Trees, error) {
		scans.Add(1)
		return protocol.Trees{protocol.Memory: now}, nil
	})
	require.Eventually(t, func() bool { return scans.Load() >= 2 }, time.Minute, 10*time.Millisecond)
	stop()
	require.EventuallyWithT(t, func(c *assert.CollectT) { // once the schedulers are next told
		assert.EqualValues(c, need+price, tr.flow.Status().Bytes)
	}, time.Minute, 10*time.Millisecond)
}
