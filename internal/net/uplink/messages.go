package uplink

import (
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/policy"
)

var messages = wire.NewUnion(map[byte]any{3: briefDemand{}, 4: briefGrant{}})

// These are encoded as arrays of their fields. A new field goes at the end.
// A busy link carries hundreds a second, and the names would be more than half of each.
type (
	briefDemand policy.Demand
	briefGrant  policy.Grant
)

func (d *briefDemand) fields() []any {
	return []any{
		&d.Flow.Node, &d.Flow.Number, &d.Down, &d.Peer, &d.To, &d.Seq, &d.Done, &d.Waited, &d.Limit, &d.Sent, &d.Sessions, &d.Sample,
		&d.Class, &d.Bytes, &d.Floor, &d.Worth, &d.Spare, &d.Screen, &d.Session, &d.Replaces, &d.Blocks, &d.Unasked,
	}
}

func (g *briefGrant) fields() []any {
	return []any{&g.Flow.Node, &g.Flow.Number, &g.Down, &g.Seq, &g.Rate, &g.Capacity, &g.Ceiling, &g.Place, &g.Wait, &g.Quiet, &g.Pressure, &g.Back, &g.Usual, &g.Rushes}
}

func (d briefDemand) MarshalCBOR() ([]byte, error) { return wire.Append(nil, d.fields()), nil }
func (g briefGrant) MarshalCBOR() ([]byte, error)  { return wire.Append(nil, g.fields()), nil }

func (d *briefDemand) UnmarshalCBOR(data []byte) error { return wire.DecodeArray(data, d.fields()) }
func (g *briefGrant) UnmarshalCBOR(data []byte) error  { return wire.DecodeArray(data, g.fields()) }

// encode returns a Demand or a Grant as it is sent.
func encode(msg any) []byte {
	switch m := msg.(type) {
	case policy.Demand:
		msg = briefDemand(m)
	case policy.Grant:
		msg = briefGrant(m)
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
