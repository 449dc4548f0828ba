package admin

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// locationMove checks a location that is to become the cluster's. A copy can have a manifest without its chunks, and the cluster
// never reads back what it takes for verified. See journal/move-to-an-incomplete-copy.md.
type locationMove struct {
	head *location.Head
	// checkedHeight is the height up to which the location has every chunk.
	checkedHeight block.Height
}

// prepare does the long part of apply for config, which it leaves unchanged. A change that took as long would lose each race with
// the cluster's own changes.
func (m *locationMove) prepare(ctx context.Context, config *wire.Config) error {
	return m.apply(ctx, proto.CloneOf(config))
}

// apply is continueHistory, and also requires the chunks that config then records as verified, unless its location stays the same.
func (m *locationMove) apply(ctx context.Context, config *wire.Config) error {
	objects := m.head.Objects()
	isMove := objects.String() != config.GetHistory().GetLocation()
	if err := continueHistory(ctx, config, m.head); err != nil || !isMove || config.GetHistory().GetVerifiedHeight() <= uint64(m.checkedHeight) {
		return err
	}
	verified, err := location.OpenManifest(ctx, objects, config.GetHistory().GetVerifiedManifest())
	if err == nil {
		err = verified.CheckPresenceAbove(ctx, m.checkedHeight)
	}
	if errors.Is(err, location.ErrDamaged) {
		return fmt.Errorf("the copy is incomplete: %w. Copy the missing objects, and repeat the command. "+
			"If they exist nowhere, run 'pollard backup --repair --without-cluster' on the copy first", err)
	} else if err != nil {
		return fmt.Errorf("check the chunks of %s, for which a long history needs a long --timeout: %w", objects, err)
	}
	m.checkedHeight = verified.Height
	return nil
}
