package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const heightPollInterval = 250 * time.Millisecond

var (
	errBeforeGenesis  = errors.New("the ledger had no balances then")
	errFutureTime     = errors.New("has not passed")
	errAfterLastBlock = errors.New("is after the last block of this sealed cluster or read-only copy")
)

// optionalHeightValue is a flag whose height is nil unless it is given.
type optionalHeightValue struct{ height *uint64 }

func (v *optionalHeightValue) Type() string   { return "integer" }
func (v *optionalHeightValue) String() string { return "" }

func (v *optionalHeightValue) Set(text string) error {
	v.height = new(uint64)
	return (*decimalValue)(v.height).Set(text)
}

// hashValue is a flag that takes a hash in hexadecimal.
type hashValue block.Hash

func (v *hashValue) Type() string   { return "hash" }
func (v *hashValue) String() string { return "" }

func (v *hashValue) Set(text string) error {
	decoded, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(decoded) != len(v) || hashValue(decoded) == (hashValue{}) {
		return errors.New("expected 64 hexadecimal digits, not all zero")
	}
	*v = hashValue(decoded)
	return nil
}

// heightFlags select the height of a read, directly or by a time.
type heightFlags struct {
	optionalHeightValue
	until periodValue
}

func addHeightFlags(command *cobra.Command) *heightFlags {
	flags := new(heightFlags)
	command.Flags().Var(&flags.optionalHeightValue, "height", "the last height to include (default: the newest)")
	command.Flags().Var(&flags.until, "until", "the last `time` or date to include, which must have ended, instead of --height")
	command.MarkFlagsMutuallyExclusive("height", "until")
	return flags
}

// resolveHeight returns nil for the newest height. With errBeforeGenesis it returns height 0.
func (f *heightFlags) resolveHeight(command *cobra.Command, ledger *client.Client) (*uint64, error) {
	if !f.until.isSet() {
		return f.height, nil
	}
	if err := f.until.applyUTCOffset(command.Context(), ledger); err != nil {
		return nil, err
	}
	height, err := f.until.waitForHeight(command.Context(), ledger, syntax.Period.GetLastInstant)
	end := f.until.GetLastInstant().UTC()
	if errors.Is(err, errFutureTime) {
		return nil, fmt.Errorf("--until ends at %s, which %w, so the result would be incomplete: omit --until to include everything so far",
			end.Format(time.RFC3339Nano), err)
	}
	if errors.Is(err, errAfterLastBlock) {
		return nil, fmt.Errorf("--until ends at %s, which %w, so the result could be incomplete: ask the live cluster, or omit --until",
			end.Format(time.RFC3339Nano), err)
	}
	if err == nil && height == 0 {
		err = checkGenesisTime(command.Context(), ledger, end)
	}
	return &height, err
}

// waitForFinalHeight returns the last height that is ordered up to end, once the chain has a later time. With
// errFutureTime it returns the newest height.
func waitForFinalHeight(ctx context.Context, ledger *client.Client, end time.Time) (uint64, error) {
	height, isFinal, err := ledger.LookUpHeight(ctx, end)
	if err != nil || isFinal {
		return height, err
	}
	now, err := readLedgerTime(ctx, ledger)
	if err == nil && end.Sub(now) > time.Second+ledgertime.MaxOffset { // The current second, as `date` prints it, is awaited.
		return height, fmt.Errorf("%w at the ledger time %s", errFutureTime, now.Format(time.RFC3339))
	}
	for err == nil && !isFinal {
		if status, statusErr := ledger.GetStatus(ctx); statusErr != nil || status.GetSealed() || status.GetReadOnly() {
			return height, cmp.Or(statusErr, errAfterLastBlock)
		}
		time.Sleep(heightPollInterval)
		height, isFinal, err = ledger.LookUpHeight(ctx, end)
	}
	return height, err
}

func readLedgerTime(ctx context.Context, ledger *client.Client) (time.Time, error) {
	status, err := ledger.GetStatus(ctx)
	if err == nil && status.GetLedgerTime() == nil {
		err = errors.New("the cluster runs an earlier release, which reports no ledger time: upgrade it, or pass --height")
	}
	return status.GetLedgerTime().AsTime(), err
}

func checkGenesisTime(ctx context.Context, ledger *client.Client, end time.Time) error {
	opening, err := readGenesis(ctx, ledger)
	if createdAt := time.UnixMicro(opening.GetCreatedAt()).UTC(); err == nil && end.Before(createdAt) {
		return fmt.Errorf("--until ends at %s, before the genesis at %s: %w", end.Format(time.RFC3339Nano), createdAt.Format(time.RFC3339Nano), errBeforeGenesis)
	}
	return err
}

func readGenesis(ctx context.Context, ledger *client.Client) (*wire.Genesis, error) {
	chain, err := ledger.GetChain(ctx, nil)
	if err != nil {
		return nil, err
	}
	return evidence.DecodeGenesis(chain.GetGenesis())
}
