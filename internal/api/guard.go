package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// The headers of a call that a node has passed on. They give no right that the token does not.
const (
	// viaHeader has one value for each node that the call has been through, in order.
	viaHeader = "Driftdesk-Via"

	// fetchHeader makes StackImage fetch the layers to the node that serves it, and name nothing.
	fetchHeader = "Driftdesk-Fetch"

	// signHeader keeps a node that turns out not to hold the cluster's key from passing the call on again.
	signHeader = "Driftdesk-Sign"
)

// A right says who may call a procedure.
type right struct {
	role pki.Role // the least; empty means admin

	// users may too, about their own desktops. The request must have a name field that names the desktop.
	users bool

	// invited makes the call one for bearers of join tokens alone. The handler checks the token.
	invited bool

	// anytime lets a node answer although its site has no quorum, or is still forming.
	anytime bool

	// outdated lets a node answer although its ledger waits to be upgraded.
	outdated bool

	// uploads means that the request is a stream, of any length.
	uploads bool

	// opens means that an operator gets into desktops or the cluster by it, or lets others in. See RosterCheck.
	opens bool
}

// rights holds the exceptions. Any other procedure is for admins alone.
var rights = map[string]right{
	MetricsPath: {role: pki.Viewer, anytime: true},

	apiv1.DriftdeskServiceStatusProcedure:           {role: pki.Viewer, anytime: true},
	apiv1.DriftdeskServiceGetRevisionProcedure:      {role: pki.Helpdesk, anytime: true},
	apiv1.DriftdeskServiceListSettingsProcedure:     {role: pki.Viewer},
	apiv1.DriftdeskServiceListImagesProcedure:       {role: pki.Viewer},
	apiv1.DriftdeskServiceListDesktopsProcedure:     {role: pki.Viewer},
	apiv1.DriftdeskServiceListDeletedProcedure:      {role: pki.Viewer},
	apiv1.DriftdeskServiceListLostDesktopsProcedure: {role: pki.Viewer},
	apiv1.DriftdeskServicePlanCopyProcedure:         {role: pki.Viewer},
	apiv1.DriftdeskServiceListSightingsProcedure:    {role: pki.Viewer},
	apiv1.DriftdeskServiceListCheckpointsProcedure:  {role: pki.Viewer},
	apiv1.DriftdeskServiceListDrainsProcedure:       {role: pki.Viewer},
	apiv1.DriftdeskServiceListEventsProcedure:       {role: pki.Viewer, anytime: true},
	apiv1.DriftdeskServiceForecastMoveProcedure:     {role: pki.Helpdesk},
	apiv1.DriftdeskServiceObserveSiteProcedure:      {role: pki.Viewer, anytime: true},
	apiv1.DriftdeskServiceWatchSitesProcedure:       {role: pki.Viewer, anytime: true},
	apiv1.DriftdeskServiceSearchDesktopsProcedure:   {role: pki.Viewer, anytime: true},
	apiv1.DriftdeskServiceListMovesProcedure:        {role: pki.Viewer, anytime: true},
	apiv1.DriftdeskServiceReportRushProcedure:       {role: pki.Viewer, anytime: true},
	apiv1.DriftdeskServiceMeasureRushProcedure:      {role: pki.Viewer},
	apiv1.DriftdeskServiceListStandbysProcedure:     {role: pki.Viewer},
	apiv1.DriftdeskServiceGetImageSkewProcedure:     {role: pki.Viewer, anytime: true},
	apiv1.DriftdeskServiceListLayersProcedure:       {role: pki.Viewer},
	apiv1.DriftdeskServiceListTokensProcedure:       {role: pki.Viewer},
	apiv1.DriftdeskServiceGetDesktopProcedure:       {role: pki.Viewer, users: true},
	apiv1.DriftdeskServiceWatchMoveProcedure:        {role: pki.Viewer, users: true},
	apiv1.DriftdeskServiceGetFullHashProcedure:      {role: pki.Viewer, users: true, anytime: true},
	apiv1.DriftdeskServiceStartDesktopProcedure:     {role: pki.Helpdesk, users: true},
	apiv1.DriftdeskServiceRestartDesktopProcedure:   {role: pki.Helpdesk, users: true},
	apiv1.DriftdeskServiceSleepDesktopProcedure:     {role: pki.Helpdesk, users: true},
	apiv1.DriftdeskServiceStayAwakeProcedure:        {role: pki.Helpdesk, users: true},
	apiv1.DriftdeskServiceListOwnDesktopsProcedure:  {role: pki.Viewer, users: true},
	apiv1.DriftdeskServiceStopDesktopProcedure:      {role: pki.Helpdesk},
	apiv1.DriftdeskServiceRequestMoveProcedure:      {role: pki.Helpdesk, users: true},
	apiv1.DriftdeskServiceCancelMoveProcedure:       {role: pki.Helpdesk},
	apiv1.DriftdeskServicePrepareMoveProcedure:      {role: pki.Helpdesk, users: true},
	apiv1.DriftdeskServiceBookProcedure:             {role: pki.Helpdesk, users: true},
	apiv1.DriftdeskServiceExpectRebootProcedure:     {role: pki.Helpdesk},
	apiv1.DriftdeskServiceListGatewaysProcedure:     {role: pki.Admin, users: true, opens: true},
	apiv1.DriftdeskServicePinDesktopProcedure:       {role: pki.Helpdesk},
	apiv1.DriftdeskServiceRevokeTokensProcedure:     {role: pki.Helpdesk},
	apiv1.DriftdeskServiceRecordRevocationProcedure: {role: pki.Helpdesk},

	apiv1.DriftdeskServiceListSnapshotsProcedure:   {role: pki.Viewer, users: true},
	apiv1.DriftdeskServiceTakeSnapshotProcedure:    {role: pki.Helpdesk, users: true},
	apiv1.DriftdeskServiceRollBackDesktopProcedure: {role: pki.Helpdesk, users: true},
	apiv1.DriftdeskServiceDeleteSnapshotProcedure:  {role: pki.Admin, users: true},
	apiv1.DriftdeskServiceCloneSnapshotProcedure:   {opens: true},

	apiv1.DriftdeskServiceImportImageProcedure:       {uploads: true},
	apiv1.DriftdeskServiceOpenDiskProcedure:          {uploads: true, opens: true},
	apiv1.DriftdeskServiceCopyCheckpointProcedure:    {opens: true},
	apiv1.DriftdeskServiceExportDiskProcedure:        {opens: true},
	apiv1.DriftdeskServiceAssignDesktopProcedure:     {opens: true},
	apiv1.DriftdeskServiceIssueTokenProcedure:        {opens: true},
	apiv1.DriftdeskServiceDeclareLostProcedure:       {outdated: true},
	apiv1.DriftdeskServiceRecoverSiteProcedure:       {role: pki.Helpdesk, anytime: true},
	apiv1.DriftdeskServiceListMembersProcedure:       {role: pki.Viewer, anytime: true},
	apiv1.DriftdeskServiceInviteNodeProcedure:        {anytime: true, opens: true},
	apiv1.DriftdeskServiceJoinClusterProcedure:       {invited: true, anytime: true, opens: true},
	apiv1.DriftdeskServiceReaddressNodeProcedure:     {anytime: true},
	apiv1.DriftdeskServiceExpelNodeProcedure:         {anytime: true},
	apiv1.DriftdeskServiceIssueCredentialProcedure:   {anytime: true, opens: true},
	apiv1.DriftdeskServiceListCredentialsProcedure:   {anytime: true},
	apiv1.DriftdeskServiceRevokeCredentialsProcedure: {anytime: true},
}

// A caller is who made a call, and how it came here.
type caller struct {
	pki.Operator // empty for a user, and for a node that is joining
	id           pki.TokenID
	address      string    // the host that the call came from
	token        string    // if the caller has handed it over
	signature    string    // otherwise
	signed       *pki.Call // what that says
	via          []cluster.Node
	fromNode     bool // as its TLS has shown
	fetch        bool
	sign         bool
	found        *directory.Located // where the check of a user's token found the desktop, until route has used that
}

func (c caller) isUser() bool { return !c.id.IsOperator() }

type callerKey struct{}

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// guard refuses a call, before any of its body is read, unless its token allows it and this node is fit to answer.
// A user's token can be checked only against the desktop that the body names, which userAuth does.
func (s *server) guard(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, err := admit(s.Identity.Trust(), r)
		if err = cmp.Or(err, c.checkSignature(r, s.self, s.Members.View(), s.freshness), s.unrevoked(c), s.unexpired(c)); err == nil && c.Role != "" {
			err = prove(r.Context(), c.id)
		}
		if err == nil && !rights[r.URL.Path].anytime {
			if err = s.forming(s.self.Site()); err == nil {
				if err = s.crowd.admit(r.Context(), func() error { return s.fitFor(rights[r.URL.Path]) }); err != nil {
					w.Header().Set(client.TryAnotherHeader, "1")
				}
			}
		}
		if err == nil && !c.isUser() {
			if err = (RosterCheck{s.Site, s.Members, s.RunDir, s.KeysDoubted}).confirm(r.Context(), c.id, rights[r.URL.Path]); err != nil {
				w.Header().Set(client.TryAnotherHeader, "1")
			}
			err = cmp.Or(s.unrevoked(c), err)
		}
		if err == nil && r.URL.Path != MetricsPath { // which must not wait for the site's loop
			err = s.unbarred(c)
		}
		if err != nil {
			_ = refusals.Write(w, r, err)
			return
		}
		s.tellRemovals(w, r)
		ctx := r.Context()
		if c.Role == "" {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(userRequestWithin)) // both protocols support it
			r.Body = http.MaxBytesReader(w, r.Body, maxUserRequest)
		} else {
			if !rights[r.URL.Path].uploads { // or a message that is too long would be read to its end before it was refused
				r.Body = http.MaxBytesReader(w, r.Body, 2*maxMessage)
			}
			var stop func()
			ctx, stop = s.untilEnded(ctx, c, r.Body)
			defer stop()
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, callerKey{}, c)))
	})
}

// unexpired goes by the site's date, since this node's clock may be behind. A user's token is checked along with its desktop.
func (s *server) unexpired(c caller) error {
	date := s.Site.Agent.Date()
	if invitation, err := pki.ParseInvitation(c.token); err == nil && !date.Before(invitation.Expires) {
		return fault.Coded(roster.ErrExpired(invitation))
	}
	if c.Role != "" && c.id.Expired(date) {
		return fault.Coded(c.id.ExpiredError())
	}
	return nil
}

// tellRemovals lets a client learn which nodes' keys it must no longer call.
func (s *server) tellRemovals(w http.ResponseWriter, r *http.Request) {
	known, err := strconv.Atoi(r.Header.Get(client.RemovalsHeader))
	if view := s.Members.View(); err == nil && known < len(view.Removals) {
		for _, signed := range view.ProofsOfRemoval() {
			w.Header().Add(client.RemovalsHeader, base64.StdEncoding.EncodeToString(signed))
		}
	}
}

func admit(trust *pki.Trust, r *http.Request) (caller, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	var c caller
	var err error
	switch signature := r.Header.Get(client.SignatureHeader); {
	case signature != "":
		c, err = signatory(trust, signature)
	case strings.EqualFold(scheme, "Bearer") && token != "":
		c, err = identify(trust, token)
	default:
		return caller{}, fault.Errorf(connect.CodeUnauthenticated, "the call has no bearer token, and no signature")
	}
	right := rights[r.URL.Path]
	if _, malformed := pki.ParseInvitation(token); right.invited && malformed == nil {
		c, err = caller{token: token}, nil
	}
	if err != nil {
		return caller{}, connect.NewError(connect.CodeUnauthenticated, err)
	}
	return authorize(c, r)
}

func authorize(c caller, r *http.Request) (caller, error) {
	right := rights[r.URL.Path]
	c.fetch, c.sign = r.Header.Get(fetchHeader) != "", r.Header.Get(signHeader) != ""
	c.fromNode = pki.Caller(r.TLS) != ""
	c.address, _, _ = net.SplitHostPort(r.RemoteAddr)
	switch needed := cmp.Or(right.role, pki.Admin); {
	case right.invited && c.id != pki.TokenID{}:
		return caller{}, fault.Errorf(connect.CodePermissionDenied, "this call needs a join token")
	case right.invited:
	case c.isUser() && !right.users:
		return caller{}, fault.Errorf(connect.CodePermissionDenied, "this call is for operators, and the token is a user's")
	case !c.isUser() && !c.Role.Allows(needed):
		return caller{}, fault.Errorf(connect.CodePermissionDenied, "this call needs the role %s, and %s has the role %s", needed, c.Name, c.Role)
	}
	for _, node := range r.Header.Values(viaHeader) {
		c.via = append(c.via, cluster.Node(node))
	}
	return c, nil
}

func signatory(trust *pki.Trust, signature string) (caller, error) {
	call, by, err := trust.OpenCall(signature)
	return caller{Operator: by.Operator, id: by.ID, signature: signature, signed: &call, found: new(directory.Located)}, err
}

func identify(trust *pki.Trust, token string) (c caller, err error) {
	c.found = new(directory.Located)
	if c.token = token; pki.IsUserToken(token) {
		c.id, err = pki.IdentifyUserToken(token)
	} else {
		c.Operator, err = trust.VerifyToken(token)
		c.id = c.TokenID()
	}
	return c, err
}
