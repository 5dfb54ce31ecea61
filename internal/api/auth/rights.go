package auth

import (
	"cmp"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// MetricsPath is the one path that the guard covers, and that is no procedure.
const MetricsPath = "/metrics"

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

	// A site that has long been cut off takes a helpdesk's orders and no admin's, but for these two exceptions. See RosterCheck.
	destroys, harmless bool
}

// needsNews reports whether the call is too much to allow an operator whose revocation the site may have missed.
func (r right) needsNews() bool {
	return r.destroys || r.opens || !r.harmless && cmp.Or(r.role, pki.Admin) == pki.Admin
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
	apiv1.DriftdeskServiceListHoldingsProcedure:     {role: pki.Viewer},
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
	apiv1.DriftdeskServiceRollBackDesktopProcedure: {role: pki.Helpdesk, users: true, destroys: true},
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
	apiv1.DriftdeskServiceListCredentialsProcedure:   {anytime: true, harmless: true},
	apiv1.DriftdeskServiceRevokeCredentialsProcedure: {anytime: true, harmless: true},

	apiv1.DriftdeskServiceStartDrainProcedure:  {harmless: true},
	apiv1.DriftdeskServiceEndDrainProcedure:    {harmless: true},
	apiv1.DriftdeskServicePauseMovesProcedure:  {harmless: true},
	apiv1.DriftdeskServiceRecordPauseProcedure: {harmless: true},
}

// NeedsQuorum reports whether a node refuses a procedure while its site has none.
func NeedsQuorum(procedure string) bool { return !rights[procedure].anytime }
