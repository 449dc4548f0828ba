package admin

import (
	"context"
	"strconv"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// minNoOpInterval separates the recorded no-op calls of one target. Each refuses a concurrent change of that target,
// so a loop of them would otherwise starve a caller with a longer round trip.
const minNoOpInterval = time.Second

// checkConfigVersion refuses the call in ctx if target may have changed between the version that it names and currentVersion.
// It also refuses a call that names none, since nothing shows how long that was in transit. A change of the limit rules is exempt:
// it has an ID, under which its caller resends it until it has an outcome. isChange is that of ChangeIndex.hasConflict.
func (s *Service) checkConfigVersion(ctx context.Context, target configTarget, currentVersion uint64, isChange bool) error {
	info, isCall := connect.CallInfoForServerContext(ctx)
	if !isCall {
		return nil
	}
	requested, current := info.RequestHeader().Get(rpc.ConfigVersionHeader), strconv.FormatUint(currentVersion, 10)
	requestedVersion, err := strconv.ParseUint(requested, 10, 64)
	if requested == "" && target == limitRulesTarget || err == nil && !s.Changes.hasConflict(target, requestedVersion, currentVersion, isChange) {
		return nil
	}
	info.ResponseHeader().Set(rpc.ConfigVersionHeader, current)
	if requested == "" {
		return connect.NewError(connect.CodeAborted, rpc.MissingConfigVersionMessage)
	}
	return connect.Errorf(connect.CodeAborted, "the header %s is %.20q, but the call's target may have changed up to version %s", rpc.ConfigVersionHeader, requested, current)
}

// recordNoOp adds a call that leaves target as it is to config, the copy of the current configuration that the call proposes.
// firstVersion is the one that the call read first. A later record of target already refuses every earlier call.
func (s *Service) recordNoOp(ctx context.Context, config *wire.Config, target configTarget, firstVersion uint64) error {
	last := s.Changes.getLastNoOp(target)
	if target == anyTarget || firstVersion < last.version && last.version <= config.GetVersion() {
		return nil
	}
	select {
	case <-time.After(time.Until(last.receiveTime.Add(minNoOpInterval))):
	case <-ctx.Done():
		return ctx.Err()
	}
	config.LastNoOpCall = &wire.NoOpCall{ConfigVersion: config.GetVersion() + 1, TargetKind: target.kind, TargetName: target.name}
	return nil
}

// CallAtConfigVersion runs call, which must make one unary call with its context, and repeats it until it names a version
// since which its target is unchanged. So a call that a paused node runs after its caller has given up undoes no later change.
func CallAtConfigVersion(ctx context.Context, call func(context.Context) error) error {
	version := "unknown"
	for attempt := 0; ; attempt++ {
		callContext, info := connect.NewClientContext(ctx)
		info.RequestHeader().Set(rpc.ConfigVersionHeader, version)
		err := call(callContext)
		version = info.ResponseHeader().Get(rpc.ConfigVersionHeader)
		if connect.CodeOf(err) != connect.CodeAborted || version == "" || attempt == maxChangeAttempts {
			return err
		}
	}
}
