package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// A node answers the calls of this file even without a quorum, so that an operator can see what is wrong with its site.
// If such an answer has gaps, a node that is ready is asked too. The first answer stands only where it has more to tell.

type call[Request, Response any] func(apiv1.DriftdeskServiceClient, context.Context, Request) (Response, error)

// Status takes each site's part from the better of the two answers.
func (c *Client) Status(ctx context.Context, q *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	first, err := c.DriftdeskServiceClient.Status(ctx, q)
	if err != nil || !slices.ContainsFunc(first.GetSites(), func(s *apiv1.Site) bool { return s.GetLeader() == "" }) {
		return first, err
	}
	second, ok := secondOpinion(ctx, c, apiv1.DriftdeskServiceClient.Status, q)
	if !ok {
		return first, nil
	}
	for i, site := range second.GetSites() {
		for _, other := range first.GetSites() {
			if site.GetError() != "" && other.GetName() == site.GetName() && other.GetError() == "" {
				second.Sites[i] = other
			}
		}
	}
	return second, nil
}

// ListEvents goes on from a node that is not ready.
func (c *Client) ListEvents(ctx context.Context, q *apiv1.ListEventsRequest) (*apiv1.ListEventsResponse, error) {
	return fullest(ctx, c, apiv1.DriftdeskServiceClient.ListEvents, q)
}

// ListMoves goes on from a node that is not ready.
func (c *Client) ListMoves(ctx context.Context, q *apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, error) {
	return fullest(ctx, c, apiv1.DriftdeskServiceClient.ListMoves, q)
}

// ReportRush goes on from a node that is not ready.
func (c *Client) ReportRush(ctx context.Context, q *apiv1.ReportRushRequest) (*apiv1.ReportRushResponse, error) {
	return fullest(ctx, c, apiv1.DriftdeskServiceClient.ReportRush, q)
}

// GetImageSkew goes on from a node that is not ready.
func (c *Client) GetImageSkew(ctx context.Context, q *apiv1.GetImageSkewRequest) (*apiv1.GetImageSkewResponse, error) {
	return fullest(ctx, c, apiv1.DriftdeskServiceClient.GetImageSkew, q)
}

// fullest returns the answer that leaves out fewer sites, or else the ready node's.
func fullest[Request any, Response interface{ GetUnreachableSites() []string }](ctx context.Context, c *Client, ask call[Request, Response], q Request) (Response, error) {
	first, err := ask(c.DriftdeskServiceClient, ctx, q)
	stale, _ := any(first).(*apiv1.ListEventsResponse)
	if err != nil || len(first.GetUnreachableSites())+len(stale.GetStaleSites()) == 0 {
		return first, err
	}
	if second, ok := secondOpinion(ctx, c, ask, q); ok && len(second.GetUnreachableSites()) <= len(first.GetUnreachableSites()) {
		return second, nil
	}
	return first, nil
}

// secondOpinion asks another node, if the one that has just answered is not ready and some other is.
func secondOpinion[Request, Response any](ctx context.Context, c *Client, ask call[Request, Response], q Request) (none Response, ok bool) {
	ready, ok := c.betterThan(ctx, c.route.transport.ranked(c.route.addresses)[0])
	if !ok {
		return none, false
	}
	answer, err := ask(newClient(route{c.route.transport, c.route.token, []string{ready}}, 0).DriftdeskServiceClient, ctx, q)
	return answer, err == nil
}

// betterThan returns the address of a node that is ready, if the one at the given address is not.
func (c *Client) betterThan(ctx context.Context, address string) (ready string, ok bool) {
	others := c.otherThan(address)
	if len(others) == 0 || !c.unready(ctx, address) {
		return "", false
	}
	race := parallel.Race[string, string]{Stagger: nextAfter, Discard: func(string) {}, Try: func(ctx context.Context, address string, _ func()) (string, error) {
		if c.unready(ctx, address) {
			return "", errors.New("it is not ready")
		}
		return address, nil
	}}
	search, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	ready, err := race.Run(search, others)
	return ready, err == nil
}

func (c *Client) otherThan(address string) []string {
	return slices.DeleteFunc(c.route.transport.ranked(c.route.addresses), func(a string) bool { return a == address })
}

// compareEvery is how often the node that serves a watch of the sites is asked whether it is ready.
const compareEvery = time.Second

// leaveIfUnready breaks off a watch of the sites once its node is not ready and another is. Later calls go to that one.
func (c *Client) leaveIfUnready(watch *http.Response) {
	ctx, cancel := context.WithCancel(watch.Request.Context())
	body := &comparedBody{ReadCloser: watch.Body, stop: cancel}
	watch.Body = body
	body.comparing.Go(func() {
		for clock.Sleep(ctx, compareEvery) == nil {
			if ready, ok := c.betterThan(ctx, watch.Request.URL.Host); ok {
				c.route.transport.rankLast(c.otherThan(ready)...)
				body.ReadCloser.Close()
				return
			}
		}
	})
}

type comparedBody struct {
	io.ReadCloser
	stop      context.CancelFunc
	comparing sync.WaitGroup
}

func (b *comparedBody) Close() error {
	b.stop()
	b.comparing.Wait()
	return b.ReadCloser.Close()
}
