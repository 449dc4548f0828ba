package admin

import (
	"context"
	"strconv"

	"connectrpc.com/connect/v2"
)

// configVersionHeader makes a call fail if its target has changed since that version. A refusal has the current one.
// Earlier releases ignore a header, whereas they may refuse an unknown field.
const configVersionHeader = "Pollard-Config-Version"

// checkConfigVersion refuses the call in ctx if target may have changed between the version that it names and currentVersion.
func (s *Service) checkConfigVersion(ctx context.Context, target configTarget, currentVersion uint64) error {
	info, isCall := connect.CallInfoForServerContext(ctx)
	if !isCall {
		return nil
	}
	requested, current := info.RequestHeader().Get(configVersionHeader), strconv.FormatUint(currentVersion, 10)
	if version, err := strconv.ParseUint(requested, 10, 64); requested == "" || err == nil && s.Changes.isUnchanged(target, version, currentVersion) {
		return nil
	}
	info.ResponseHeader().Set(configVersionHeader, current)
	return connect.Errorf(connect.CodeAborted, "the header %s is %.20q, but the call's target may have changed up to version %s", configVersionHeader, requested, current)
}

// CallAtConfigVersion runs call, which must make one unary call with its context, and repeats it until it names a version
// since which its target is unchanged. So a call that a paused node runs after its caller has given up undoes no later change.
func CallAtConfigVersion(ctx context.Context, call func(context.Context) error) error {
	version := "unknown"
	for attempt := 0; ; attempt++ {
		callContext, info := connect.NewClientContext(ctx)
		info.RequestHeader().Set(configVersionHeader, version)
		err := call(callContext)
		if version = info.ResponseHeader().Get(configVersionHeader); connect.CodeOf(err) != connect.CodeAborted || version == "" || attempt == maxChangeAttempts {
			return err
		}
	}
}
