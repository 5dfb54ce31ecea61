package revision

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// orders returns one of each kind in the API, about desktop a, user ann and site east.
func orders() (all []client.Order) {
	protoregistry.GlobalTypes.RangeMessages(func(kind protoreflect.MessageType) bool {
		if order, ok := kind.New().Interface().(client.Order); ok {
			for name, value := range map[protoreflect.Name]any{"name": "a", "user": "ann", "site": "east", "target": "east/1", "confirm": true} {
				if field := kind.Descriptor().Fields().ByName(name); field != nil {
					order.ProtoReflect().Set(field, protoreflect.ValueOf(value))
				}
			}
			all = append(all, order)
		}
		return true
	})
	return all
}

func TestEveryOrderTakesOnlyTheRevisionOfItsOwnSubject(t *testing.T) {
	type counts = map[string]uint64
	unlabelled := func(c counts) string { return Revision{c, time.Now()}.String() }
	labelled := func(c counts, like client.Order) string {
		answer, err := Label(&apiv1.GetRevisionResponse{Revision: unlabelled(c)}, client.Subject(like))
		require.NoError(t, err)
		return answer.GetRevision()
	}
	a := &ledger.Desktop{Spec: ledger.Spec{ID: "0123456789abcdef"}}
	goodFor := map[string][]protoreflect.Name{ // the subjects, as GetRevision names them
		Of(a):      {"desktop", "choice"},
		Undated(a): {"desktop", "choice"},
		labelled(counts{"a": 1}, &apiv1.CreateDesktopRequest{Name: "a"}):                  {"desktop_name"},
		labelled(counts{"east": 1, suspicionKey: 0}, new(apiv1.SetUplinkRequest)):         {"site", "every_site"},
		labelled(counts{"west": 1}, new(apiv1.SetUplinkRequest)):                          {"every_site"},
		labelled(counts{"east": 1, "west": 1}, new(apiv1.PauseMovesRequest)):              {"site", "every_site"},
		labelled(nil, new(apiv1.PauseMovesRequest)):                                       {"every_site"},
		labelled(nil, &apiv1.RevokeTokensRequest{User: "ann"}):                            {"user"},
		labelled(counts{SilentSites: 1, "a": 1}, &apiv1.RevokeTokensRequest{User: "ann"}): {"user"},
		labelled(nil, &apiv1.RevokeTokensRequest{User: "bob"}):                            nil,
		labelled(nil, new(apiv1.ReaddressNodeRequest)):                                    {"roster"},
		labelled(nil, new(apiv1.SetSettingRequest)):                                       {"settings"},
		labelled(counts{"east/1": 7}, &apiv1.RecoverSiteRequest{Confirm: true}):           {"recovery"},
		"0": nil,

		// These are as a node of protocol version 6 gives them.
		unlabelled(nil):                    {"every_site", "user", "roster", "settings"},
		unlabelled(counts{"east": 1}):      {"site", "every_site"},
		unlabelled(counts{SilentSites: 1}): {"user"},
		unlabelled(counts{"east/1": 7}):    {"recovery"},
	}
	all := orders()
	require.Greater(t, len(all), 30)
	for _, order := range all {
		m, subject := order.ProtoReflect(), protoreflect.Name("desktop")
		if _, imports := order.(*apiv1.ImportImageRequest_Header); imports { // which names no site
			subject = "every_site"
		} else if q := client.Subject(order).ProtoReflect(); q.IsValid() {
			subject = q.WhichOneof(q.Descriptor().Oneofs().Get(0)).Name()
		} else if _, named := order.(client.DesktopOrder); !named { // it passes another's on
			subject = "every_site"
		}
		for seen, subjects := range goodFor {
			m.Set(m.Descriptor().Fields().ByName("seen"), protoreflect.ValueOfString(seen))
			if err := ErrIfForAnother(order, []cluster.Site{"east", "west"}); slices.Contains(subjects, subject) {
				assert.NoError(t, err, "%T", order)
			} else {
				assert.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), "%T with %q", order, seen)
			}
		}
	}
}
