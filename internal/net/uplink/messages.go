package uplink

import (
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// briefSince is the protocol version from which messages leave out their fields' names.
// A busy link carries hundreds a second, and the names were more than half of each.
const briefSince = 2

var messages = wire.NewUnion(map[byte]any{1: policy.Demand{}, 2: policy.Grant{}, 3: briefDemand{}, 4: briefGrant{}})

// These are encoded as arrays of their fields. A new field goes at the end.
type (
	briefDemand policy.Demand
	briefGrant  policy.Grant
)

func (d *briefDemand) fields() []any {
	return []any{
		&d.Flow.Node, &d.Flow.Number, &d.Down, &d.Peer, &d.To, &d.Seq, &d.Done, &d.Waited, &d.Limit, &d.Sent, &d.Sessions, &d.Sample,
		&d.Class, &d.Bytes, &d.Floor, &d.Worth, &d.Spare, &d.Screen, &d.Session, &d.Replaces, &d.Blocks,
	}
}

func (g *briefGrant) fields() []any {
	return []any{&g.Flow.Node, &g.Flow.Number, &g.Down, &g.Seq, &g.Rate, &g.Capacity, &g.Ceiling, &g.Place, &g.Wait, &g.Quiet}
}

func (d briefDemand) MarshalCBOR() ([]byte, error) { return wire.Append(nil, d.fields()), nil }
func (g briefGrant) MarshalCBOR() ([]byte, error)  { return wire.Append(nil, g.fields()), nil }

func (d *briefDemand) UnmarshalCBOR(data []byte) error { return wire.DecodeArray(data, d.fields()) }
func (g *briefGrant) UnmarshalCBOR(data []byte) error  { return wire.DecodeArray(data, g.fields()) }

// encode returns a Demand or a Grant as a node of the given version reads it.
func encode(msg any, version int) []byte {
	if version >= briefSince {
		switch m := msg.(type) {
		case policy.Demand:
			msg = briefDemand(m)
		case policy.Grant:
			msg = briefGrant(m)
		}
	}
	return messages.Append(nil, msg)
}

// decode returns a Demand or a Grant.
func decode(payload []byte) (any, error) {
	msg, err := messages.Decode(payload)
	switch m := msg.(type) {
	case briefDemand:
		msg = policy.Demand(m)
	case briefGrant:
		msg = policy.Grant(m)
	}
	return msg, err
}
