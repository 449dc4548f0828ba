package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/admin"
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
	command.Flags().StringSliceVar(&token.Scopes, "scopes", nil, "comma-separated `list` of read, transfer and admin")
	command.Flags().Var((*decimalValue)(&token.RateLimit), "rate-limit", "reads per second on each node, and as many submitted operations; 0 means no limit")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, arguments []string) error {
		token.Name = arguments[0]
		secret, hash := admin.GenerateSecret()
		if _, err := callAdmin(command, ledger, adminService.CreateToken, &pollardv1.CreateTokenRequest{Token: token, SecretHash: hash}); err != nil {
			return err
		}
		if flags.json {
			return printJSON(command, map[string]string{"name": token.GetName(), "token": secret})
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), secret)
		return err
	})
	return command
}

func newListTokensCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the tokens' names, scopes and rate limits", Args: cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
			response, err := callAdmin(command, ledger, adminService.ListTokens, &pollardv1.ListTokensRequest{})
			if err != nil {
				return err
			}
			if flags.json {
				return printJSON(command, response)
			}
			table := newTable(command, "NAME\tSCOPES\tRATE LIMIT")
			for _, token := range response.GetTokens() {
				limit := "none"
				if token.GetRateLimit() > 0 {
					limit = fmt.Sprintf("%d/s", token.GetRateLimit())
				}
				fmt.Fprintf(table, "%s\t%s\t%s\n", token.GetName(), strings.Join(token.GetScopes(), ","), limit)
			}
			return table.Flush()
		}),
	}
}

func revokeToken(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
	_, err := callAdmin(command, ledger, adminService.RevokeToken, &pollardv1.RevokeTokenRequest{Name: arguments[0]})
	return fmt.Sprintf("Token %q is revoked.", arguments[0]), err
}
