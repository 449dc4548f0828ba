package gateway

import (
	"path"
	"strings"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
)

// access says who may call a procedure, and what the call counts against.
type access struct {
	// scopes has the scopes of which the caller needs one.
	scopes auth.ScopeSet
	class  admission.Class
}

// isOperatorCall reports whether the call passes above the limit of connections, so that an operator can inspect the cluster,
// revoke the token that holds the connections, or freeze an account.
func (a access) isOperatorCall(caller *auth.Caller) bool {
	return (a.class == admission.ClassAdmin || a.class == admission.ClassStatus) && caller.HasScope(auth.ScopeToken|auth.ScopeCluster|auth.ScopeAccountControl)
}

// submitScopes each permit some transfers. The submission package and the shards check which.
const submitScopes = auth.ScopeTransfer | auth.ScopeTreasury | auth.ScopeAccountControl

// ledgerAccess has a row for each method of LedgerService.
var ledgerAccess = map[string]access{
	"CreateTransfers":  {submitScopes, admission.ClassPayment},
	"CancelTransfers":  {submitScopes, admission.ClassPayment},
	"CreateAccounts":   {auth.ScopeTransfer | auth.ScopeTreasury, admission.ClassPayment},
	"SubmitTransfers":  {submitScopes, admission.ClassPaymentStream},
	"FreezeAccounts":   {auth.ScopeAccountControl, admission.ClassAdmin},
	"UnfreezeAccounts": {auth.ScopeAccountControl, admission.ClassAdmin},
	"SetAccountLimits": {auth.ScopeAccountControl, admission.ClassPayment},
	"SetAccountCodes":  {auth.ScopeAccountControl, admission.ClassPayment},
	"SetLimitProfile":  {auth.ScopeAccountControl, admission.ClassAdmin},
	"SetUtcOffset":     {auth.ScopeCluster, admission.ClassAdmin},
	"GetLimitProfiles": {auth.ScopeRead | auth.ScopeAccountControl | auth.ScopeCluster, admission.ClassLookup},
	"CloseAccounts":    {auth.ScopeAccountControl, admission.ClassPayment},
	"LoadReferences":   {auth.ScopeAdmin, admission.ClassPayment},
	"FindAccounts":     {auth.ScopeRead | auth.ScopeTransfer, admission.ClassLookup},
	"ListHolds":        {auth.ScopeRead, admission.ClassHistory},

	"CheckReferences":   {auth.ScopeAdmin, admission.ClassLookup},
	"UpgradeReferences": {auth.ScopeAdmin, admission.ClassPayment},

	// The SDK probes with GetRouting, so that must not share memory with the token's payments.
	"GetRouting":          {auth.AllScopes, admission.ClassAdmin},
	"GetTransfers":        {auth.ScopeRead | submitScopes, admission.ClassLookup},
	"ListAssets":          {auth.AllScopes, admission.ClassLookup},
	"GetTotals":           {auth.ScopeRead, admission.ClassExport},
	"GetAccounts":         {auth.ScopeRead, admission.ClassLookup},
	"GetStatus":           {auth.ScopeRead | auth.ScopeCluster, admission.ClassStatus},
	"ListBlocks":          {auth.ScopeRead, admission.ClassHistory},
	"ListEntries":         {auth.ScopeRead, admission.ClassHistory},
	"FindHeight":          {auth.ScopeRead, admission.ClassHistory},
	"GetChain":            {auth.ScopeRead, admission.ClassHistory},
	"ListRawBlocks":       {auth.ScopeRead, admission.ClassHistory},
	"GetTransferEvidence": {auth.ScopeRead, admission.ClassHistory},
	"GetBalanceEvidence":  {auth.ScopeRead, admission.ClassHistory},
	"TraceTransfer":       {auth.ScopeRead, admission.ClassHistory},
	"WatchTransfers":      {auth.ScopeRead, admission.ClassFeed},
	"ExportAccounts":      {auth.ScopeRead, admission.ClassExport},
}

// policy is what the gateway knows about one procedure.
type policy struct {
	access
	procedure, method string
	// needsCurrentConfig checks the token against the ordering majority's configuration, not only the node's.
	needsCurrentConfig bool
	mayChangeConfig    bool
	isStream           bool
	// isReadOnly is also set for the reads in admission.ClassAdmin.
	isReadOnly bool
	// outlivesToken lets a token revoke itself: that call still has to wait for the other nodes.
	outlivesToken bool
	usesPipeline  bool
	// startInline is nil unless the pipeline can serve a small request without a goroutine.
	startInline inlineHandler
	// duration is nil for a stream.
	duration prometheus.Observer
}

func (g *Gateway) newPolicy(spec connect.Spec) *policy {
	service, method := path.Split(spec.Procedure)
	service = strings.Trim(service, "/")
	p := &policy{
		access: access{auth.ScopeAdmin, admission.ClassAdmin}, procedure: spec.Procedure, method: method,
		outlivesToken:      spec.Procedure == pollardv1connect.AdminServiceRevokeTokenProcedure,
		needsCurrentConfig: service == pollardv1connect.AdminServiceName && spec.Procedure != pollardv1connect.AdminServiceRecoverClusterProcedure,
		isStream:           spec.StreamType != connect.StreamTypeUnary,
	}
	p.mayChangeConfig = service == pollardv1connect.AdminServiceName ||
		spec.Procedure == pollardv1connect.BackupServiceSetHistoryProcedure || spec.Procedure == pollardv1connect.BackupServiceSetArchiveProcedure
	switch row, exists := ledgerAccess[method]; {
	case service == pollardv1connect.LedgerServiceName && exists:
		p.access, p.usesPipeline = row, !p.isStream
	case service == pollardv1connect.AdminServiceName && strings.Contains(method, "Token"):
		p.scopes = auth.ScopeToken
	case service == pollardv1connect.AdminServiceName, spec.Procedure == pollardv1connect.BackupServiceSetHistoryProcedure:
		p.scopes = auth.ScopeCluster
	case service == pollardv1connect.BackupServiceName:
		p.scopes = auth.ScopeBackup
	case strings.HasPrefix(service, "grpc.reflection."):
		p.access = access{auth.AllScopes, admission.ClassFeed}
	}
	p.isReadOnly = p.class.IsRead() || strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List")
	if !p.isStream {
		p.duration = g.metrics.durations.WithLabelValues(method)
	}
	return p
}
