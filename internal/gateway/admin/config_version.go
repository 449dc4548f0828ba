package admin

import (
	"context"
	"strconv"

	"connectrpc.com/connect/v2"
)

// configVersionHeader makes a call change only the configuration with that version. A refusal has the current one.
// Earlier releases ignore a header, whereas they may refuse an unknown field.
const configVersionHeader = "Pollard-Config-Version"

// checkConfigVersion refuses a change of currentVersion if the call in ctx names another.
func checkConfigVersion(ctx context.Context, currentVersion uint64) error {
	info, isCall := connect.CallInfoForServerContext(ctx)
	if !isCall {
		return nil
	}
	requested, current := info.RequestHeader().Get(configVersionHeader), strconv.FormatUint(currentVersion, 10)
	if requested == "" || requested == current {
		return nil
	}
	info.ResponseHeader().Set(configVersionHeader, current)
	return connect.Errorf(connect.CodeAborted, "the header %s is %.20q, but the configuration has version %s", configVersionHeader, requested, current)
}

// CallAtConfigVersion runs call, which must make one unary call with its context, and repeats it until it names the
// configuration's current version. So a call that a paused node runs after its caller has given up undoes no later change.
func CallAtConfigVersion(ctx context.Context, call func(context.Context) error) error {
	version := "unknown"
	for attempt := 0; ; attempt++ {
		callContext, info := connect.NewClientContext(ctx)
		info.RequestHeader().Set(configVersionHeader, version)
		err := call(callContext)
		if version = info.ResponseHeader().Get(configVersionHeader); err == nil || version == "" || attempt == maxChangeAttempts {
			return err
		}
	}
}
