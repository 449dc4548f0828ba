package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func init() {
	command := &cobra.Command{Use: "profile", Short: "Set and list the limits of all accounts with one asset and code"}
	flags := addClientFlags(command)
	command.AddCommand(newSetProfileCommand(flags), newListProfilesCommand(flags))
	rootCommand.AddCommand(command)
}

var limitUsages = [block.LimitKindCount]string{
	"may be paid, refunded and held in one day", "may be paid, refunded and held in one month",
	"is kept of the credits of one day", "is kept of the credits of one month", "the balance may reach by credits",
}

// limitFlags has the value of each limit's flag.
type limitFlags struct {
	amounts [block.LimitKindCount]*uint64
	isNone  [block.LimitKindCount]bool
}

// addFlags returns the flags' names.
func (f *limitFlags) addFlags(command *cobra.Command) (names []string) {
	for kind := range block.LimitKindCount {
		names = append(names, strings.ReplaceAll(kind.GetColumnName(), "_", "-"))
		command.Flags().Func(names[kind], "the `amount` that "+limitUsages[kind]+", or none", func(text string) error {
			f.amounts[kind], f.isNone[kind] = nil, strings.EqualFold(text, "none")
			if f.isNone[kind] {
				return nil
			}
			f.amounts[kind] = new(uint64)
			return (*decimalValue)(f.amounts[kind]).Set(text)
		})
	}
	return names
}

func newSetLimitsCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{Use: "set-limits ACCOUNT", Short: "Set or remove some of an account's own limits, and leave the others"}
	var change client.LimitChange
	var limits limitFlags
	addChangeFlags(command, &change.Account, &change.ID, &change.Reference)
	command.Flags().Func("overdraft-limit", "the `amount` by which payments and holds may exceed the balance", func(text string) error {
		change.OverdraftLimit = new(uint64)
		return (*decimalValue)(change.OverdraftLimit).Set(text)
	})
	command.MarkFlagsOneRequired(append([]string{"overdraft-limit"}, limits.addFlags(command)...)...)
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		getFlag := func(kind block.LimitKind) (*uint64, bool) { return limits.amounts[kind], limits.isNone[kind] }
		change.DailyDebitLimit, change.RemoveDailyDebitLimit = getFlag(block.DailyDebitLimit)
		change.MonthlyDebitLimit, change.RemoveMonthlyDebitLimit = getFlag(block.MonthlyDebitLimit)
		change.DailyCreditLimit, change.RemoveDailyCreditLimit = getFlag(block.DailyCreditLimit)
		change.MonthlyCreditLimit, change.RemoveMonthlyCreditLimit = getFlag(block.MonthlyCreditLimit)
		change.MaxBalance, change.RemoveMaxBalance = getFlag(block.MaxBalanceLimit)
		receipt, err := ledger.SetAccountLimit(command.Context(), change)
		return errors.Join(err, flags.printReceipt(command, receipt))
	})
	return command
}

func newSetProfileCommand(flags *clientFlags) *cobra.Command {
	var profile client.LimitProfile
	var limits limitFlags
	var id uuid.UUID
	command := newChangeCommand(flags, "set --code CODE", "Replace a profile with the limits that are given; with only none, remove it", 0,
		func(command *cobra.Command, ledger *client.Client, _ []string) (string, error) {
			profile.Limits = client.NewLimits(limits.amounts)
			return fmt.Sprintf("Every shard has the profile of code %d.", profile.Code), ledger.SetLimitProfile(command.Context(), id, profile)
		})
	command.Flags().StringVar(&profile.Asset, "asset", "", "the accounts' asset (default: the genesis asset)")
	command.Flags().Var(newIntegerValue(&profile.Code), "code", "the accounts' code")
	command.Flags().Var((*uuidValue)(&id), "id", "the request's ID (default: a new one)")
	cobra.CheckErr(command.MarkFlagRequired("code"))
	command.MarkFlagsOneRequired(limits.addFlags(command)...)
	return command
}

func newListProfilesCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the profiles, and the UTC offset of their days and months", Args: cobra.NoArgs}
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		response, err := ledger.GetLimitProfiles(command.Context())
		if err != nil {
			return err
		}
		if flags.json {
			return printJSON(command, response)
		}
		table := newTable(command, "ASSET\tCODE\tMAX BALANCE\tDAILY DEBITS\tMONTHLY DEBITS\tDAILY CREDITS\tMONTHLY CREDITS")
		for _, p := range response.GetProfiles() {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", p.GetAsset(), p.GetCode(), formatLimit(p.MaxBalance),
				formatLimit(p.DailyDebitLimit), formatLimit(p.MonthlyDebitLimit), formatLimit(p.DailyCreditLimit), formatLimit(p.MonthlyCreditLimit))
		}
		fmt.Fprintf(table, "Days and months begin at the UTC offset %s.\n", response.GetUtcOffset())
		return table.Flush()
	})
	return command
}

func formatLimit(amount *uint64) string {
	if amount == nil {
		return "none"
	}
	return strconv.FormatUint(*amount, 10)
}

func newSetUTCOffsetCommand(flags *clientFlags) *cobra.Command {
	command := newChangeCommand(flags, "set-utc-offset OFFSET", "Set where days and months begin, such as +08:00 or -05:00", 1,
		func(command *cobra.Command, ledger *client.Client, arguments []string) (string, error) {
			return fmt.Sprintf("Days and months begin at the UTC offset %s.", arguments[0]), ledger.SetUTCOffset(command.Context(), uuid.Nil, arguments[0])
		})
	// The parser would read a negative offset as flags, so the command parses them after it has taken the offset out.
	checkArguments, run := command.Args, command.RunE
	command.DisableFlagParsing, command.Args = true, nil
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var offsets, others []string
		for _, argument := range arguments {
			if _, err := block.ParseUTCOffset(argument); err == nil && argument[0] == '-' {
				offsets = append(offsets, argument)
			} else {
				others = append(others, argument)
			}
		}
		command.DisableFlagParsing = false
		if err := command.ParseFlags(others); err != nil {
			return err
		}
		if isHelp, _ := command.Flags().GetBool("help"); isHelp {
			return command.Help()
		}
		offsets = append(offsets, command.Flags().Args()...)
		if err := checkArguments(command, offsets); err != nil {
			return err
		}
		return run(command, offsets)
	}
	return command
}
