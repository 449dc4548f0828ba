package main

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

var errEventCountReached = errors.New("the event count is reached")

func init() {
	command := &cobra.Command{
		Use:   "watch",
		Short: "Print final operations in global order, as they are ordered",
		Long: `Print final operations in global order, one a line, until interrupted.

The last event of each batch has a cursor. --cursor resumes after that batch, on any node, with no gap
or repeat. The newest cursor also goes to standard error when the command ends.
An interruption is an error if --count has not been reached.`,
		Args: cobra.NoArgs,
	}
	flags, request := addClientFlags(command), new(pollardv1.WatchTransfersRequest)
	var fromHeight optionalHeightValue
	var countLimit, eventCount uint64
	command.Flags().StringVar(&request.Cursor, "cursor", "", "resume after this `cursor`")
	command.Flags().Var(&fromHeight, "from-height", "the first height to print (default: the next one)")
	command.Flags().Func("account", "print only operations that involve these comma-separated `accounts`", newListParser(&request.Accounts))
	command.Flags().Func("shard", "print only operations that involve these comma-separated `shards`", newListParser(&request.Shards))
	command.Flags().BoolVar(&request.IncludeRejected, "rejected", false, "print rejected operations too")
	command.Flags().Var((*decimalValue)(&countLimit), "count", "stop after the batch that reaches this many events")
	refuseZeroFlags(command, "count")
	command.MarkFlagsMutuallyExclusive("cursor", "from-height")
	command.RunE = flags.withClient(func(command *cobra.Command, ledger *client.Client, _ []string) error {
		request.FromHeight = fromHeight.height
		writer, cursor := &eventWriter{output: bufio.NewWriterSize(command.OutOrStdout(), 64<<10), isJSON: flags.json}, ""
		err := ledger.WatchTransfers(command.Context(), request, func(response *pollardv1.WatchTransfersResponse) error {
			if err := writer.writeEvents(response); err != nil {
				return err
			}
			cursor = response.GetCursor()
			eventCount += uint64(len(response.GetEvents()))
			if countLimit != 0 && eventCount >= countLimit {
				return errEventCountReached
			}
			return nil
		})
		if cursor != "" {
			command.PrintErrln("Resume with --cursor", cursor)
		}
		switch isInterrupted := command.Context().Err() != nil; {
		case errors.Is(err, errEventCountReached):
			return nil
		case isInterrupted && countLimit != 0:
			return fmt.Errorf("interrupted after %d of the %d events of --count", eventCount, countLimit)
		case isInterrupted && cursor == "":
			return errors.New("interrupted before any node had started the feed")
		case isInterrupted:
			return nil
		}
		return err
	})
	rootCommand.AddCommand(command)
}

// newListParser returns a flag function that appends comma-separated decimal numbers to list.
func newListParser[T uint32 | uint64](list *[]T) func(string) error {
	return func(text string) error {
		for element := range strings.SplitSeq(text, ",") {
			value, err := syntax.ParseInteger[T](strings.TrimSpace(element))
			if err != nil {
				return err
			}
			*list = append(*list, value)
		}
		return nil
	}
}
