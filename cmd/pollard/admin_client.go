package main

import (
	"context"
	"fmt"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
)

// adminService is the generated client. Its method expressions are the arguments of callAdmin.
type adminService = pollardv1connect.AdminServiceClient

// callAdmin calls a method of AdminService, with retries on other nodes.
func callAdmin[Request, Response any](command *cobra.Command, ledger *client.Client,
	method func(adminService, context.Context, *Request) (*Response, error), request *Request,
) (response *Response, err error) {
	err = ledger.Call(command.Context(), func(ctx context.Context, connection *connect.Client) (err error) {
		response, err = method(pollardv1connect.NewAdminServiceClient(connection), ctx, request)
		return err
	})
	return response, err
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
