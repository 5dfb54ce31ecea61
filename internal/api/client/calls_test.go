package client

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// unbound has the calls that change something and carry no revision, each with the reason why a late one undoes nothing.
var unbound = map[protoreflect.Name]string{
	"HoldName":         "it holds only while its call lasts",
	"RebalanceSite":    "no order says the opposite, and it is planned when it arrives",
	"RecordRevocation": "it names tokens by their IDs, or by the date that RevokeTokens saw",
	"InviteNode":       "only the command that gave up had the invitation's secret",
	"JoinCluster":      "an invitation is good once",
	"ExpelNode":        "nothing takes it back, and the last step of a removal checks that this still stands",
	"RecordSightings":  "sightings are ranked by their epochs",
	"RecoverDesktop":   "it names the lost desktop by its ID and epoch, and its checkpoint by its root",
	"CopyCheckpoint":   "it names its checkpoint by its root, and makes only a private image",
}

// Each call is a read, or is bound to what its sender saw, or is excused above.
func TestEveryCallIsGuardedAgainstArrivingLate(t *testing.T) {
	calls := apiv1.File_driftdesk_v1_driftdesk_proto.Services().Get(0).Methods()
	for i := range calls.Len() {
		call := calls.Get(i)
		request := call.Input()
		if header := request.Fields().ByName("header"); header != nil {
			request = header.Message()
		}
		kind, err := protoregistry.GlobalTypes.FindMessageByName(request.FullName())
		require.NoError(t, err)
		order, bound := kind.New().Interface().(Order)
		read, excused := OnlyReads(string(call.Name())), unbound[call.Name()] != ""
		assert.Len(t, slices.DeleteFunc([]bool{read, bound, excused}, func(is bool) bool { return !is }), 1, "%s must be just one of a read, bound and excused", call.Name())
		if _, named := order.(DesktopOrder); bound && !named && !strings.HasPrefix(string(call.Name()), "Record") { // which pass on the revision of another
			if confirm := request.Fields().ByName("confirm"); confirm != nil {
				order.ProtoReflect().Set(confirm, protoreflect.ValueOfBool(true))
			}
			if target := request.Fields().ByName("target"); target != nil {
				order.ProtoReflect().Set(target, protoreflect.ValueOfString("east/1"))
			}
			assert.NotNil(t, Subject(order), "%s has no subject to be bound to", call.Name())
		}
	}
}
