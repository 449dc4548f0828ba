package uploader

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// The first standbyCount nodes in line for the upload poll often enough to meet the recovery point.
	standbyCount        = 3
	standbyPollInterval = 400 * time.Millisecond
	pollInterval        = 2 * time.Second
	// rebuildInterval is the wait between rebuilds of the verified manifest, each of which may read many chunks.
	rebuildInterval = 10 * time.Second
)

var errDiverged = errors.New("the location has final blocks that the cluster lacks")

// monitor keeps the node's knowledge of the newest manifest.
type monitor struct {
	*session
	// head is nil until a poll has found a usable location. changeTime is when it last changed.
	head       *location.Head
	changeTime time.Time
	// These are the results of the last poll, comparison with the chain, and read of the verified manifest.
	err, chainErr, loadErr error
	// divergedNumber is a manifest of this generation whose last block the cluster lacks, or 0.
	divergedNumber uint64
	// damageCount is the number of polls that have found damage since the newest manifest was last intact.
	damageCount int
	// hasPollSeenDamage is set, also off the loop, from the read of a damaged manifest until a poll succeeds. See fenceCheck.
	hasPollSeenDamage atomic.Bool
	// caughtUpTime is the ledger time at which the location last had every block that the node knew.
	caughtUpTime block.Timestamp

	nextPollTime time.Time
	// pollTime is the start of the last poll, and readTime that of the last successful one.
	pollTime, readTime time.Time
	// rereadTime is when a poll last read the known manifest again, to tell an idle location from an emptied one.
	rereadTime             time.Time
	isPolling, isComparing bool
	// shouldRelist makes the next poll find the newest manifest anew, in case the known one is gone.
	shouldRelist bool

	isRebuilding    bool
	nextRebuildTime time.Time
	rebuildErr      error
}

func (m *monitor) tick() {
	if m.head != nil && m.head.Height >= m.Chain.View().Height {
		m.caughtUpTime = m.Chain.LedgerTime()
	}
	if !m.isPolling && (!m.Loop.Now().Before(m.nextPollTime) || m.pollTime.Before(m.fenceCheck.startTime)) {
		m.poll()
	}
}

func (m *monitor) poll() {
	m.isPolling = true
	if m.shouldRelist {
		m.head, m.shouldRelist = nil, false
	}
	known, view, now := m.head, m.Chain.View(), m.Loop.Now()
	m.pollTime = now
	// A request that was in flight during a pause can set changeTime after it, so a fence check always reads again.
	shouldReread := m.readTime.Before(m.fenceCheck.startTime) || now.Sub(m.changeTime) >= pollInterval && now.Sub(m.rereadTime) >= pollInterval
	if shouldReread {
		m.rereadTime = now
	}
	isDamagePersistent := m.damageCount >= damageAttempts
	var head *location.Head
	var loadErr error
	var isKnownDamaged bool
	m.runBlocking(func() (err error) {
		if head, err = m.readHead(known, view, isDamagePersistent); err == nil {
			head, err = m.answerProbe(head, view)
		}
		if err == nil && head == known && shouldReread {
			isKnownDamaged, err = head.CheckStored(m.ctx)
		}
		if err == nil {
			loadErr = m.Reader.LoadManifest(m.ctx)
		}
		return err
	}, func(err error) {
		m.isPolling, m.loadErr = false, loadErr
		if errors.Is(err, location.ErrDamaged) {
			m.hasPollSeenDamage.Store(true)
			m.shouldRelist = true
			m.damageCount++
		} else if err == nil && !head.IsDamaged {
			m.damageCount = 0
		}
		if err == nil {
			m.hasPollSeenDamage.Store(false)
			err = m.checkHead(head, view.Config.GetHistory().GetVerifiedManifest())
		}
		m.recordResult("poll", &m.err, err)
		if err == nil {
			m.readTime = now
			m.adoptHead(head)
			m.maybeRebuildManifest(head, view.Config.GetHistory())
		}
		if isKnownDamaged && m.head == known {
			m.markHeadDamaged()
		}
		m.schedulePoll()
	})
}

// maybeRebuildManifest restores cold reads if the verified manifest is damaged and head cannot replace it. The upload
// needs them to write a manifest that can. Polls continue meanwhile.
func (m *monitor) maybeRebuildManifest(head *location.Head, history *wire.HistoryConfig) {
	isNeeded := errors.Is(m.loadErr, location.ErrDamaged) && history.GetColdHeight() > 0 && head.Number >= history.GetVerifiedManifest() &&
		(head.IsDamaged || uint64(head.Height) < history.GetVerifiedHeight())
	if !isNeeded || m.isRebuilding || m.Loop.Now().Before(m.nextRebuildTime) {
		return
	}
	m.isRebuilding = true
	m.runBlocking(func() error { return m.Reader.RebuildManifest(m.ctx) }, func(err error) {
		m.isRebuilding, m.nextRebuildTime = false, m.Loop.Now().Add(rebuildInterval)
		m.recordResult("manifest rebuild", &m.rebuildErr, err)
	})
}

// markHeadDamaged makes the upload supersede the known manifest. It skips a probe, which is superseded by its answer, and
// with IsDamaged would stand for a possible takeover.
func (m *monitor) markHeadDamaged() {
	if m.head.IsDamaged || m.head.IsProbe || !m.isWritable() {
		return
	}
	m.Logger.Warn("the newest manifest is damaged and will be superseded", "location", m.location, "manifest", m.head.Number)
	damaged := *m.head
	damaged.IsDamaged = true
	m.head = &damaged
}

// readHead runs off the loop. It returns the newest head. known may be nil.
func (m *monitor) readHead(known *location.Head, view *chain.View, isDamagePersistent bool) (*location.Head, error) {
	switch objects, err := m.openStore(); {
	case err != nil:
		return nil, err
	case isDamagePersistent:
		head, err := location.OpenBeforeDamage(m.ctx, objects)
		if err == nil && head.IsDamaged && !canReplaceDamaged(head, view) {
			return location.Open(m.ctx, objects)
		}
		return head, err
	case known == nil || known.IsInPrefixBefore(view.Generation()):
		return location.OpenOrEmpty(m.ctx, objects)
	default:
		return known.RefreshReportingDamage(m.ctx, func() { m.hasPollSeenDamage.Store(true) })
	}
}

// canReplaceDamaged reports whether the cluster may act on head, which stands in for damaged manifests.
func canReplaceDamaged(head *location.Head, view *chain.View) bool {
	if head.Owner != nil && head.ContinuesSharedPrefix() {
		return canReplaceDamagedShared(head, view)
	}
	return head.Owner != nil && *head.Owner >= view.Generation()
}

// adoptHead makes head the known one once its last block has proven to be this cluster's. Polls continue meanwhile.
func (m *monitor) adoptHead(head *location.Head) {
	if head.Height == 0 || mayBeTakeover(head) || m.isForeign(head) || m.head != nil && m.head.ChainHash == head.ChainHash {
		m.chainErr, m.divergedNumber = nil, 0
		m.setHead(head)
		return
	}
	if m.isComparing {
		return
	}
	m.isComparing = true
	m.checkChainHash(head, func(err error) {
		m.isComparing = false
		m.recordResult("comparison", &m.chainErr, err)
		switch {
		case err == nil:
			m.divergedNumber = 0
			m.setHead(head)
		case errors.Is(err, errDiverged):
			// A backup by command, or an earlier generation, may have blocks that a restore has left out.
			m.head = nil
			if head.Owner != nil && *head.Owner == m.Chain.View().Generation() {
				m.divergedNumber = head.Number
			}
		}
	})
}

// checkChainHash calls done on the loop, with an error unless head ends in one of the cluster's own blocks.
func (m *monitor) checkChainHash(head *location.Head, done func(error)) {
	compareHash := func(hash block.Hash) {
		if hash.String() == head.ChainHash {
			done(nil)
		} else {
			done(fmt.Errorf("%w: %s has chain hash %s at height %d, but the cluster has %s", errDiverged, m.location, head.ChainHash, head.Height, hash))
		}
	}
	switch view := m.Chain.View(); {
	case head.Height == view.Height:
		compareHash(view.ChainHash)
	case head.Height < view.Height:
		m.Chain.ListEntries(head.Height, 1, false, func(records []client.ChainRecord, err error) {
			m.post(func() {
				if len(records) == 0 {
					done(cmp.Or(err, client.ErrUnavailable))
				} else {
					compareHash(records[0].Entry.ChainHash)
				}
			})
		})
	default: // Only final blocks are uploaded, so a current view has them all.
		m.Chain.ReadIndex(func(height block.Height, err error) {
			m.post(func() {
				if err == nil && height >= head.Height {
					m.checkChainHash(head, done)
				} else {
					done(cmp.Or(err, fmt.Errorf("%w: %s has height %d, but the cluster has %d", errDiverged, m.location, head.Height, height)))
				}
			})
		})
	}
}

// checkHead returns an error unless head, which was read after the chain recorded verifiedNumber, is this cluster's
// or may be a later restore's.
func (m *monitor) checkHead(head *location.Head, verifiedNumber uint64) error {
	view := m.Chain.View()
	switch chainID := view.ChainID.String(); {
	case !head.IsEmpty() && head.ChainID != chainID:
		return fmt.Errorf("%s holds a backup of chain %s, but the cluster runs chain %s", m.location, head.ChainID, chainID)
	case mayBeTakeover(head) || head.Owner != nil && !view.SharesHeight(*head.Owner, 0):
		// A takeover must fence also if the location has lost manifests before it. It then has a lower number than m.head,
		// and maybe a lower generation than this cluster.
		if !m.isForeign(m.head) {
			m.head = nil
		}
	case head.Number < verifiedNumber:
		m.head = nil
		return fmt.Errorf("%s ends at %s on %s, but had %s: mount it, or if it has lost objects for good, run 'pollard cluster set-history'",
			m.location, location.FormatManifestName(head.Number), m.Name, location.FormatManifestName(verifiedNumber))
	}
	return nil
}

func (m *monitor) schedulePoll() {
	interval := pollInterval
	if m.head == nil || m.upload.getRank() < standbyCount {
		interval = standbyPollInterval
	}
	m.nextPollTime = m.Loop.Now().Add(interval)
}

// setHead ignores a head that is not newer than the known one.
func (m *monitor) setHead(head *location.Head) {
	if m.head == nil || head.Number > m.head.Number {
		m.head, m.changeTime = head, m.Loop.Now()
	}
}

// getReadTime returns zero while the last poll's manifest is being compared with the chain.
func (m *monitor) getReadTime() time.Time {
	if m.isComparing {
		return time.Time{}
	}
	return m.readTime
}

func (m *monitor) getError() error { return cmp.Or(m.err, m.chainErr, m.loadErr) }

// getConflict returns no cause unless the manifest of number shows that another history has the location.
func (m *monitor) getConflict() (number uint64, cause error) {
	switch {
	case m.isForeign(m.head):
		return m.head.Number, fmt.Errorf("%w as generation %d", location.ErrReplaced, *m.head.Owner)
	case mayBeTakeover(m.head):
		return m.head.Number - m.head.DamagedCount, fmt.Errorf("manifest %d is damaged and follows a probe, so it may be a takeover", m.head.Number)
	case m.divergedNumber != 0:
		return m.divergedNumber, fmt.Errorf("%w: stop the cluster, and restore from %s", errDiverged, m.location)
	}
	return 0, nil
}

// isForeign reports whether head, which may be nil, belongs to a generation whose uploads the cluster must not continue.
func (m *monitor) isForeign(head *location.Head) bool {
	view := m.Chain.View()
	return head != nil && head.IsOwnedByOther(view.Generation()) && !view.MayContinueUploads(*head.Owner)
}

func (m *monitor) getLag() time.Duration {
	switch {
	case m.head == nil:
		return m.getAge(m.caughtUpTime)
	case m.head.Height >= m.Chain.View().Height:
		return 0
	default:
		return m.getAge(max(m.caughtUpTime, m.head.GetLastTime()))
	}
}
