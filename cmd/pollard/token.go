package main

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

func init() {
	parent := &cobra.Command{Use: "token", Short: "Create, list and revoke API tokens"}
	flags := addClientFlags(parent)
	parent.AddCommand(newCreateTokenCommand(flags), newListTokensCommand(flags),
		newChangeCommand(flags, "revoke NAME", "Revoke a token on every node", 1, revokeToken))
	rootCommand.AddCommand(parent)
}

func newCreateTokenCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "create NAME --scopes LIST", Short: "Create a token and print it; the cluster keeps only its hash", Args: cobra.ExactArgs(1),
	}
	token := new(pollardv1.Token)
	command.Flags().StringSliceVar(&token.Scopes, "scopes", nil, "comma-separated `list` of "+strings.Join(chain.TokenScopes, ", "))
	command.Flags().Func("payers", "comma-separated `list` of the accounts that it may debit or control, such as 1,5,100-200 (default: all)", newRangeParser(&token.Payers))
	var expiresAt time.Time
	command.Flags().Var((*futureTimeValue)(&expiresAt), "expires-at", "RFC 3339 time, or duration from now, from which it is refused (default: never)")
	command.Flags().Var((*decimalValue)(&token.RateLimit), "rate-limit", "reads per second on each node, and as many submitted operations (default: no limit)")
	refuseZeroFlags(command, "rate-limit")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, arguments []string) error {
		token.Name, token.AllPayers = arguments[0], !command.Flags().Changed("payers")
		if !expiresAt.IsZero() {
			token.ExpiresAt = timestamppb.New(expiresAt)
		}
		secret, hash := admin.GenerateSecret()
		_, err := callAdmin(command, ledger, adminService.CreateToken, &pollardv1.CreateTokenRequest{Token: token, SecretHash: hash, IsNewSecret: true})
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(command, map[string]string{"name": token.GetName(), "token": secret})
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), secret)
		return err
	})
	return command
}

// newRangeParser returns a flag function that appends comma-separated accounts and ranges of accounts to list.
func newRangeParser(list *[]*pollardv1.AccountRange) func(string) error {
	return func(text string) error {
		return parseRanges(text, "an account", 1, math.MaxInt64, func(first, last uint64) {
			*list = append(*list, &pollardv1.AccountRange{First: first, Last: last})
		})
	}
}

func formatRanges(list []*pollardv1.AccountRange) string {
	var elements []string
	for _, payers := range list {
		if payers.GetFirst() == payers.GetLast() {
			elements = append(elements, fmt.Sprint(payers.GetFirst()))
		} else {
			elements = append(elements, fmt.Sprintf("%d-%d", payers.GetFirst(), payers.GetLast()))
		}
	}
	return cmp.Or(strings.Join(elements, ","), "all")
}

func newListTokensCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the tokens' names, scopes, rate limits, payers and expiries", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
			response, err := callAdmin(command, ledger, adminService.ListTokens, &pollardv1.ListTokensRequest{})
			if err != nil {
				return err
			}
			if flags.json {
				return printJSON(command, response)
			}
			table := newTable(command, "NAME\tSCOPES\tRATE LIMIT\tPAYERS\tEXPIRES")
			for _, token := range response.GetTokens() {
				limit := "none"
				if token.GetRateLimit() > 0 {
					limit = fmt.Sprintf("%d/s", token.GetRateLimit())
				}
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", token.GetName(), strings.Join(token.GetScopes(), ","), limit,
					formatRanges(token.GetPayers()), formatExpiry(token.GetExpiresAt()))
			}
			return table.Flush()
		}),
	}
}

// firstRevocationTimeout is below the time for which the shipped proxies allow a silent call. The command itself waits for the rest.
const firstRevocationTimeout = 5 * time.Second

func revokeToken(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
	change, err := callAdmin(command, ledger, withGrowingTimeout(firstRevocationTimeout, adminService.RevokeToken), &pollardv1.RevokeTokenRequest{Name: arguments[0]})
	if err != nil {
		return "", err
	}
	select {
	case <-time.After(time.Duration(change.GetPendingMicros()) * time.Microsecond):
		return fmt.Sprintf("Token %q is revoked.", arguments[0]), nil
	case <-command.Context().Done():
		return "", fmt.Errorf("token %q is revoked, but the wait for a node that has not confirmed it was interrupted", arguments[0])
	}
}
