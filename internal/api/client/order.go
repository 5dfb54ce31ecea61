package client

import (
	"context"
	"fmt"
	"reflect"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// An Order is a request that changes a desktop. It holds only for the revision of the desktop that its sender has seen.
type Order interface {
	proto.Message
	GetName() string
	GetSeen() string
}

// A Finder answers GetDesktop.
type Finder interface {
	GetDesktop(context.Context, *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error)
}

// Bind gives an order its desktop's present revision, unless it has one or names no desktop.
func Bind(ctx context.Context, api Finder, order Order) error {
	if order.GetSeen() != "" || order.GetName() == "" {
		return nil
	}
	answer, err := api.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: order.GetName(), WithDeleted: true})
	if err == nil {
		m := order.ProtoReflect()
		m.Set(m.Descriptor().Fields().ByName("seen"), protoreflect.ValueOfString(answer.GetRevision()))
	}
	return err
}

// bindUnary binds an order once for all its repeats. The caller's message stays as it was, so sending that again is a new order.
func (c *Client) bindUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		order, ok := request.Any().(Order)
		if !ok || order.GetSeen() != "" {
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
