package main

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
)

// adminService is the generated client. Its method expressions are the arguments of callAdmin.
type adminService = pollardv1connect.AdminServiceClient

type adminMethod[Request, Response any] = func(adminService, context.Context, *Request) (*Response, error)

// callAdmin calls a method of AdminService, with retries on other nodes. Each attempt names a version of the configuration,
// so an abandoned one undoes no later change.
func callAdmin[Request, Response any](command *cobra.Command, ledger *client.Client,
	method adminMethod[Request, Response], request *Request,
) (*Response, error) {
	return callAdminThrough(command, ledger.Call, method, request)
}

// callAdminThrough is callAdmin with another way to choose a node.
func callAdminThrough[Request, Response any](command *cobra.Command, call func(context.Context, func(context.Context, *connect.Client) error) error,
	method adminMethod[Request, Response], request *Request,
) (response *Response, err error) {
	err = call(command.Context(), func(ctx context.Context, connection *connect.Client) error {
		return admin.CallAtConfigVersion(ctx, func(ctx context.Context) (err error) {
			response, err = method(pollardv1connect.NewAdminServiceClient(connection), ctx, request)
			return err
		})
	})
	return response, err
}

// withGrowingTimeout gives each attempt of method a timeout, which doubles after an attempt that has used over half of it.
func withGrowingTimeout[Request, Response any](timeout time.Duration, method adminMethod[Request, Response]) adminMethod[Request, Response] {
	return func(service adminService, ctx context.Context, request *Request) (*Response, error) {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err := method(service, ctx, request)
		if time.Since(startTime) > timeout/2 {
			timeout *= 2
		}
		return response, err
	}
}

// newChangeCommand returns a command that makes a change and prints the sentence that describes its result.
func newChangeCommand(flags *clientFlags, use, summary string, argumentCount int,
	change func(command *cobra.Command, ledger *client.Client, arguments []string) (result string, err error),
) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: summary, Args: cobra.ExactArgs(argumentCount),
		RunE: flags.withClient(func(command *cobra.Command, ledger *client.Client, arguments []string) error {
			result, err := change(command, ledger, arguments)
			if err != nil {
				return err
			}
			if flags.json {
				return printJSON(command, map[string]string{"result": result})
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), result)
			return err
		}),
	}
}
