package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

const sealPollInterval = 100 * time.Millisecond

func newSealCommand(flags *clientFlags) *cobra.Command {
	command := newChangeCommand(flags, "seal", "End the chain for good, and wait for the upload, so that a restore loses nothing", 0,
		func(command *cobra.Command, ledger *client.Client, _ []string) (string, error) {
			seal, err := callAdmin(command, ledger, adminService.SealChain, new(pollardv1.SealChainRequest))
			if err != nil {
				return "", err
			}
			if successor := seal.GetSuccessorGeneration(); successor != 0 {
				return "", fmt.Errorf("the chain is already sealed at height %d, because generation %d has replaced this cluster", seal.GetHeight(), successor)
			}
			status, err := waitForSealUpload(command.Context(), ledger.GetStatus, seal, flags.timeout)
			if err != nil {
				return "", fmt.Errorf("the chain is sealed at height %d, but %w. Repeat this command to go on waiting", seal.GetHeight(), err)
			}
			finding, err := checkSealedLocation(command.Context(), seal, status, func(name string) (objectstore.Store, error) {
				return objectstore.Open(name, flags.timeout)
			})
			if err != nil {
				return "", fmt.Errorf("the chain is sealed at height %d, but %w", seal.GetHeight(), err)
			}
			return describeSeal(seal, status, finding), nil
		})
	command.Long = `End the chain: the cluster orders no more blocks and refuses every operation, but still answers reads.
Nothing undoes a seal. The command then waits for the upload to the history location, after which
'pollard restore' continues the ledger from there. It fails if the upload makes no progress for --timeout,
or if it can read the location and finds an object missing.`
	return command
}

// waitForSealUpload returns the first status in which the history location, if there is one, has all that a restore needs.
func waitForSealUpload(ctx context.Context, getStatus func(context.Context) (*pollardv1.GetStatusResponse, error),
	seal *pollardv1.SealChainResponse, timeout time.Duration,
) (*pollardv1.GetStatusResponse, error) {
	for reached, progressTime := uint64(0), time.Now(); ; time.Sleep(sealPollInterval) {
		status, err := getStatus(ctx)
		if err != nil {
			return nil, fmt.Errorf("the state of its upload is unknown: %w", err)
		}
		history := status.GetHistory()
		isUploaded := history == nil || history.GetUploadedHeight() >= seal.GetHeight() && (history.GetSealUploaded() || seal.GetLocation() == "")
		switch {
		case status.GetSealed() && isUploaded:
			return status, nil
		case history.GetUploadedHeight() > reached:
			reached, progressTime = history.GetUploadedHeight(), time.Now()
		case time.Since(progressTime) > timeout:
			return nil, errors.New(strings.Join(append([]string{
				fmt.Sprintf("its upload to %s is stuck at height %d", history.GetLocation(), reached),
			}, status.GetProblems()...), "; "))
		}
	}
}

// checkSealedLocation returns a sentence about the objects in the history location, or an error if one is missing. Only the nodes
// need access to the location, so the command may be unable to check it.
func checkSealedLocation(ctx context.Context, seal *pollardv1.SealChainResponse, status *pollardv1.GetStatusResponse,
	openLocation func(name string) (objectstore.Store, error),
) (finding string, _ error) {
	name := status.GetHistory().GetLocation()
	if name == "" {
		return "", nil
	}
	objects, err := openLocation(name)
	var head *location.Head
	if err == nil {
		head, err = location.Open(ctx, objects)
	}
	if err == nil && (head.ChainID != status.GetChainId() || uint64(head.Height) < seal.GetHeight()) {
		err = fmt.Errorf("on this host it has height %d of chain %s", head.Height, head.ChainID)
	}
	if err == nil {
		err = cmp.Or(head.CheckPresence(ctx), head.CheckRestorable(ctx))
	}
	switch {
	case errors.Is(err, location.ErrDamaged):
		return "", fmt.Errorf("%w. Keep the cluster running, repair the location with 'pollard backup --to %s --repair', and repeat this command", err, name)
	case err != nil:
		return fmt.Sprintf("This command could not check that its earlier blocks are still there (%v).", err), nil
	case len(head.LostRanges) > 0:
		return fmt.Sprintf("The blocks of %s were lost earlier, and no other chunk is missing there.", formatLostRanges(head.ListLostRanges())), nil
	}
	return "No chunk is missing there.", nil
}

func describeSeal(seal *pollardv1.SealChainResponse, status *pollardv1.GetStatusResponse, finding string) string {
	name, assertion := status.GetHistory().GetLocation(), fmt.Sprint(" --replaces-generation ", status.GetGeneration())
	if name == "" {
		return fmt.Sprintf("The chain is sealed at height %d. It has no history location, so continue the ledger with:\n\n"+
			"  pollard backup --to LOCATION\n  pollard restore --from LOCATION --data-dir DIRECTORY%s", seal.GetHeight(), assertion)
	}
	if name == seal.GetLocation() {
		assertion = ""
	}
	return fmt.Sprintf("The chain is sealed at height %d, and uploaded to %s. %s\nKeep this cluster until the restore, which verifies the content, has succeeded:\n\n"+
		"  pollard restore --from %[2]s --data-dir DIRECTORY%[4]s", seal.GetHeight(), name, finding, assertion)
}
