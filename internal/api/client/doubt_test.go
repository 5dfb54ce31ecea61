package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

type namedCall struct {
	*connect.Request[apiv1.StatusRequest]
	procedure string
}

func (c namedCall) Spec() connect.Spec { return connect.Spec{Procedure: c.procedure} }

func TestNoOrderIsRefusedOnceATryMayHaveActed(t *testing.T) {
	ends := func(procedure string, answers ...error) error {
		c := &Client{patience: time.Hour}
		_, err := c.repeatUnary(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
			answer := answers[0]
			answers = answers[1:]
			return nil, answer
		})(t.Context(), namedCall{connect.NewRequest(new(apiv1.StatusRequest)), procedure})
		return err
	}
	lost, unsent := connect.NewError(connect.CodeUnavailable, errors.New("lost the connection")), unreachable([]error{errors.New("refused")})
	calls := apiv1.File_driftdesk_v1_driftdesk_proto.Services().Get(0).Methods()
	for i := range calls.Len() {
		name := string(calls.Get(i).Name())
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for code := connect.CodeCanceled; code <= connect.CodeUnauthenticated; code++ {
				if refusal := connect.NewError(code, errors.New("no")); Refused(refusal) {
					err := ends(name, lost, refusal)
					require.Equal(t, OnlyReads(name), Refused(err), code)
					require.Equal(t, code, connect.CodeOf(err))
					require.True(t, Refused(ends(name, refusal)), code)
				}
			}
			require.True(t, Refused(ends(name, unsent, connect.NewError(connect.CodeNotFound, errors.New("no")))))
		})
	}
}
