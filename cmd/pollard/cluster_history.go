package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/gateway/admin"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	retentionUsage = "how long history stays on the local disks, such as 12h or 7d"

	noBackupNotice = "This cluster has no backup, and its disks grow by about 84 bytes per transfer and replica until they are full:\n" +
		"1.3 TB a day at 60,000 transfers/s. 'pollard status' shows when. 'pollard cluster set-history' solves both.\n"
)

// locationValue is a location in its normal form.
type locationValue string

func (v *locationValue) Type() string   { return "location" }
func (v *locationValue) String() string { return string(*v) }

func (v *locationValue) Set(text string) error {
	normalized, err := objectstore.Normalize(text)
	*v = locationValue(normalized)
	return err
}

func newSetHistoryCommand(flags *clientFlags) *cobra.Command {
	var target locationValue
	var shouldReclaim, shouldDiscard bool
	retention := durationValue(admin.DefaultLocalRetention)
	command := newChangeCommand(flags, "set-history --location LOCATION", "Upload history continuously, and keep only a recent part on the local disks", 0,
		func(command *cobra.Command, ledger *client.Client, _ []string) (string, error) {
			settings := &pollardv1.HistorySettings{Location: string(target)}
			if command.Flags().Changed("local-retention") {
				settings.LocalRetention = durationpb.New(time.Duration(retention))
			}
			if shouldReclaim {
				return "", errors.New("--reclaim is no longer supported, since a fenced or sealed cluster never pays again: continue the ledger with 'pollard restore'")
			}
			response, err := callSetHistory(command.Context(), ledger, &pollardv1.SetHistoryRequest{Settings: settings, DiscardLostHistory: shouldDiscard})
			settings = response.GetSettings()
			text := fmt.Sprintf("The cluster uploads to %s, and keeps %s of history on its disks. 'pollard status' shows the progress.",
				settings.GetLocation(), formatDuration(settings.GetLocalRetention().AsDuration()))
			if lost := response.GetLostRanges(); len(lost) > 0 {
				text += fmt.Sprintf("\nThe blocks of %s are lost. Whatever needs them is refused: see \"Lost history\" in docs/backup.md.", formatLostRanges(lost))
			}
			return text, err
		})
	command.Long = `Make the nodes upload every block to the location within seconds, and delete local history once it is older
than the retention and another host has read it back. All history stays readable. An omitted flag keeps its
current value. A directory must be one that all nodes share. S3 credentials come from the nodes' environment.`
	command.Flags().Var(&target, "location", "a directory that all nodes share, or s3://BUCKET/PREFIX")
	command.Flags().Var(&retention, "local-retention", retentionUsage)
	command.Flags().BoolVar(&shouldDiscard, "discard-lost-history", false, "start an empty location above the expired history, which is lost for good")
	command.Flags().BoolVar(&shouldReclaim, "reclaim", false, "")
	cobra.CheckErr(command.Flags().MarkHidden("reclaim"))
	return command
}

func callSetHistory(ctx context.Context, ledger *client.Client, request *pollardv1.SetHistoryRequest) (response *pollardv1.SetHistoryResponse, err error) {
	err = ledger.Call(ctx, func(ctx context.Context, connection *connect.Client) error {
		return admin.CallAtConfigVersion(ctx, func(ctx context.Context) (err error) {
			response, err = pollardv1connect.NewBackupServiceClient(connection).SetHistory(ctx, request)
			return err
		})
	})
	return response, err
}

// newHistoryFlags holds the flags that give a new cluster a history location.
type newHistoryFlags struct {
	target    locationValue
	retention durationValue
}

func (f *newHistoryFlags) register(command *cobra.Command) {
	f.retention = durationValue(admin.DefaultLocalRetention)
	command.Flags().Var(&f.target, "history-location", "upload history continuously to this directory, which all nodes share, or to s3://BUCKET/PREFIX")
	command.Flags().Var(&f.retention, "local-retention", retentionUsage)
}

// buildConfig returns nil without a location. Only the nodes need access to it, so a failed access is a warning.
func (f *newHistoryFlags) buildConfig(command *cobra.Command) (*wire.HistoryConfig, error) {
	if f.target == "" {
		if command.Flags().Changed("local-retention") {
			return nil, fmt.Errorf("--local-retention needs --history-location")
		}
		return nil, nil
	}
	objects, err := objectstore.Open(string(f.target), defaultCommandTimeout)
	var head *location.Head
	if err == nil {
		head, err = location.OpenOrEmpty(command.Context(), objects)
	}
	if err == nil && head.IsEmpty() {
		err = checkBucket(command, objects)
		if errors.Is(err, location.ErrUnconditionalWrites) {
			return nil, err
		}
	}
	if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "The history location cannot be checked from here: %v\n", err)
	} else if !head.IsEmpty() {
		return nil, fmt.Errorf("%s holds another ledger: use an empty location, or 'pollard restore' to continue that ledger", objects)
	}
	return &wire.HistoryConfig{Location: string(f.target), RetentionMicros: uint64(time.Duration(f.retention).Microseconds())}, nil
}
