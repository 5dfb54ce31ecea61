package client

import (
	"context"
	"fmt"
	"reflect"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// An Order is a request that changes something. It holds only for the revision that its sender has seen.
type Order interface {
	proto.Message
	GetSeen() string
}

// A DesktopOrder is an Order for a desktop that exists.
type DesktopOrder interface {
	Order
	GetName() string
}

// A Finder gives revisions.
type Finder interface {
	GetDesktop(context.Context, *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error)
	GetRevision(context.Context, *apiv1.GetRevisionRequest) (*apiv1.GetRevisionResponse, error)
}

// Subject returns what an order is bound to, or nil if that is a desktop or nothing.
func Subject(order Order) *apiv1.GetRevisionRequest {
	q := new(apiv1.GetRevisionRequest)
	switch order := order.(type) {
	case *apiv1.CreateDesktopRequest, *apiv1.CloneSnapshotRequest:
		q.Subject = &apiv1.GetRevisionRequest_DesktopName{DesktopName: order.(DesktopOrder).GetName()}
	case *apiv1.PauseMovesRequest, *apiv1.PushImageRequest, *apiv1.RemoveImageRequest:
		q.Subject = &apiv1.GetRevisionRequest_EverySite{EverySite: true}
	case *apiv1.StartDrainRequest, *apiv1.EndDrainRequest:
		target := order.(interface{ GetTarget() string }).GetTarget()
		q.Subject = &apiv1.GetRevisionRequest_Site{Site: string(cluster.Node(target).Site())}
	case *apiv1.ChooseCopyRequest:
		q.Subject = &apiv1.GetRevisionRequest_Choice{Choice: &apiv1.ChooseCopyRequest{Name: order.GetName(), Site: order.GetSite()}}
	case *apiv1.SetUplinkRequest, *apiv1.StackImageRequest, *apiv1.ConfirmRestoreRequest:
		q.Subject = &apiv1.GetRevisionRequest_Site{Site: order.(interface{ GetSite() string }).GetSite()}
	case *apiv1.SetSettingRequest:
		q.Subject = &apiv1.GetRevisionRequest_Settings{Settings: true}
	case *apiv1.ImportImageRequest_Header:
		q.Subject = new(apiv1.GetRevisionRequest_Site)
	case *apiv1.RevokeTokensRequest:
		if order.GetTokenId() != "" {
			return nil
		}
		q.Subject = &apiv1.GetRevisionRequest_User{User: order.GetUser()}
	case *apiv1.RevokeCredentialsRequest:
		if order.GetHereOnly() {
			return nil
		}
		q.Subject = &apiv1.GetRevisionRequest_Roster{Roster: true}
	case *apiv1.ReaddressNodeRequest, *apiv1.IssueCredentialRequest:
		q.Subject = &apiv1.GetRevisionRequest_Roster{Roster: true}
	case *apiv1.RecoverSiteRequest:
		if !order.GetConfirm() {
			return nil
		}
		q.Subject = &apiv1.GetRevisionRequest_Recovery{Recovery: true}
	case *apiv1.DeclareLostRequest:
		site, _, node := strings.Cut(order.GetTarget(), "/")
		if !order.GetConfirm() || !node {
			return nil
		}
		q.Subject = &apiv1.GetRevisionRequest_Site{Site: site}
	default:
		return nil
	}
	return q
}

// Bind gives an order the present revision of its subject, unless it has one.
// It leaves the order unbound if its giver may not read that revision, or a node of protocol version 6 knows of none.
func Bind(ctx context.Context, api Finder, order Order) (err error) {
	var answer interface{ GetRevision() string }
	switch named, _ := order.(DesktopOrder); {
	case order.GetSeen() != "":
		return nil
	case Subject(order) != nil:
		answer, err = api.GetRevision(ctx, Subject(order))
		if code := connect.CodeOf(err); code == connect.CodePermissionDenied || code == connect.CodeInvalidArgument && Subject(order).GetChoice() != nil {
			return nil
		}
	case named != nil && named.GetName() != "":
		answer, err = api.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: named.GetName(), WithDeleted: true})
	default:
		return nil
	}
	if err == nil {
		m := order.ProtoReflect()
		m.Set(m.Descriptor().Fields().ByName("seen"), protoreflect.ValueOfString(answer.GetRevision()))
	}
	return err
}

// Overtaken reports whether an order was refused because it came after a later one.
func Overtaken(err error) bool {
	_, ok := detail[*apiv1.Overtaken](err)
	return ok
}

// Unread stands for the accepted risks of an order whose giver has read no plan. A node of protocol version 5 would take none for any.
var Unread = []string{"unread"}

// PlanShown returns the risks of the plan that a refusal shows, if an order was refused because its plan had become worse.
func PlanShown(err error) []string {
	overtaken, _ := detail[*apiv1.Overtaken](err)
	return overtaken.GetRisks()
}

// Cluster tells the client's cluster from others.
func (c *Client) Cluster() string { return c.route.transport.authority.Fingerprint().String() }

type sealedKey struct{}

// Sealing returns a context in which the orders that match are sent as they are, since binding them would break a signature.
func Sealing(ctx context.Context, sealed func(Order) bool) context.Context {
	return context.WithValue(ctx, sealedKey{}, sealed)
}

// bindUnary binds an order once for all its repeats. The caller's message stays as it was, so sending that again is a new order.
func (c *Client) bindUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		order, ok := request.Any().(Order)
		if sealed, _ := ctx.Value(sealedKey{}).(func(Order) bool); !ok || order.GetSeen() != "" || sealed != nil && sealed(order) {
			return next(ctx, request)
		}
		order = proto.CloneOf(order)
		if err := Bind(ctx, c, order); err != nil {
			return nil, err
		}
		reflect.ValueOf(request).Elem().FieldByName("Msg").Set(reflect.ValueOf(order)) // AnyRequest has no setter
		response, err := next(ctx, request)
		if connect.CodeOf(err) == connect.CodeUnavailable && ctx.Err() == nil {
			err = connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s; the order may yet be carried out, unless a later one is given first", Message(err)))
		}
		return response, err
	}
}
