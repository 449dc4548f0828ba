package operations

import (
	"context"
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestNodeRefusesALateCallOnlyAfterACallOfItsTarget(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	c := harness.Start(t, harness.Options{Accounts: 10, Shards: 1, Provers: 1})
	// An empty configVersion is the same as no header.
	setDraining := func(node string, isDraining bool, configVersion string) (response *pollardv1.ChangeResponse, err error) {
		err = c.NewNodeClient(t, "node-1").Call(t.Context(), func(ctx context.Context, connection *connect.Client) (err error) {
			ctx, info := connect.NewClientContext(ctx)
			info.RequestHeader().Set("Pollard-Config-Version", configVersion)
			response, err = pollardv1connect.NewAdminServiceClient(connection).SetDraining(ctx, &pollardv1.SetDrainingRequest{Node: node, Draining: isDraining})
			if connect.CodeOf(err) == connect.CodeAborted {
				return nil // The client would repeat the call.
			}
			return err
		})
		return response, err
	}
	if response, err := setDraining("node-1", true, ""); response != nil || err != nil {
		t.Errorf("the drain without the header returns %v and %v, expected the code aborted", response, err)
	}
	var configVersion string
	harness.RequireNoError(t, c.NewClient(t).Call(t.Context(), func(ctx context.Context, connection *connect.Client) error {
		return admin.CallAtConfigVersion(ctx, func(ctx context.Context) error {
			first, err := pollardv1connect.NewAdminServiceClient(connection).SetDraining(ctx, &pollardv1.SetDrainingRequest{Node: "node-1"})
			configVersion = fmt.Sprint(first.GetConfigVersion())
			return err
		})
	}))

	c.RunCommand(t, "cluster", "undrain", "node-2").RequireSuccess(t)
	if response, err := setDraining("node-2", true, configVersion); response != nil || err != nil {
		t.Errorf("the late drain of node-2 returns %v and %v, expected the code aborted", response, err)
	}
	// The node also refuses a call in the moment between a new configuration and its record.
	harness.WaitUntil(t, func() error {
		response, err := setDraining("node-3", true, configVersion)
		if response == nil && err == nil {
			return fmt.Errorf("the drain of node-3 is refused, although it is unchanged since version %s", configVersion)
		}
		return err
	})
}
