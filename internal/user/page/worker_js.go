package page

import (
	"context"
	"errors"
	"fmt"
	"net"
	"reflect"
	"syscall/js"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/users/websock"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

// askFor is how long a question is repeated. Then the page says why it has no answer, and asks again.
const askFor = 3 * time.Second

// A worker serves one page.
type worker struct {
	settings config.Client

	// For orders, and for questions. Both are nil until the user has signed in.
	api, asks *client.Client
}

// Run answers the page's requests for as long as the page is open. The settings are the cluster's, in TOML, with no token.
func Run(settings string) error {
	w, page, ctx := new(worker), listen(js.Global()), context.Background()
	if err := config.Decode([]byte(settings), &w.settings); err != nil {
		return err
	}
	page.post(message{"id": 0})
	for request, ok := page.receive(ctx); ok; request, ok = page.receive(ctx) {
		go func() {
			result, err := w.serve(ctx, request)
			page.post(message{"id": request.Get("id"), "result": result, "failure": failure(err)})
		}()
	}
	return nil
}

func (w *worker) serve(ctx context.Context, request js.Value) (result any, err error) {
	body := request.Get("body")
	switch method := request.Get("method").String(); method {
	case "signIn":
		return w.signIn(body.String())
	case "visit":
		return nil, w.visit(ctx, body)
	case "ListOwnDesktops":
		return call(ctx, w.asks.ListOwnDesktops, body)
	case "GetDesktop":
		return call(client.OnlyAsking(ctx), w.asks.GetDesktop, body)
	case "StartDesktop":
		return call(ctx, w.api.StartDesktop, body)
	case "RestartDesktop":
		return call(ctx, w.api.RestartDesktop, body)
	case "StayAwake":
		return call(ctx, w.api.StayAwake, body)
	case "Book":
		return call(ctx, w.api.Book, body)
	default:
		return nil, fmt.Errorf("the client has no method %s", method)
	}
}

func (w *worker) signIn(text string) (token string, err error) {
	if token, err = TokenIn(text, w.settings.Authority); err != nil {
		return "", connect.NewError(connect.CodeInvalidArgument, err)
	}
	w.settings.Token = token
	w.api = client.New(w.settings, client.WithDialer(dialAPI))
	w.asks = client.New(w.settings, client.WithDialer(dialAPI), client.WithPatience(askFor))
	return token, nil
}

func dialAPI(ctx context.Context, _, address string) (net.Conn, error) {
	return websock.Dial(ctx, nil, nil, address, websock.APIPath)
}

func dialGateway(ctx context.Context, address string) (net.Conn, error) {
	return websock.Dial(ctx, nil, nil, address, websock.GatewayPath)
}

// call makes a call of the API, whose messages the page has as their JSON.
func call[Request, Response proto.Message](ctx context.Context, method func(context.Context, Request) (Response, error), body js.Value) (any, error) {
	json := js.Global().Get("JSON")
	request := reflect.New(reflect.TypeFor[Request]().Elem()).Interface().(Request)
	if err := protojson.Unmarshal([]byte(json.Call("stringify", body).String()), request); err != nil {
		return nil, err
	}
	response, err := method(ctx, request)
	if err != nil {
		return nil, err
	}
	return json.Call("parse", protojson.Format(response)), nil
}

func failure(err error) any {
	code := connect.CodeOf(err)
	switch {
	case err == nil:
		return nil
	case client.KeptOut(err):
		return message{"code": "kept_out", "message": client.Message(err)}
	case errors.Is(err, gateway.ErrRevoked):
		code = connect.CodePermissionDenied
	case errors.Is(err, gateway.ErrNoService):
		code = connect.CodeUnimplemented
	case errors.Is(err, gateway.ErrFull):
		code = connect.CodeResourceExhausted
	}
	return message{"code": code.String(), "message": client.Message(err)}
}
