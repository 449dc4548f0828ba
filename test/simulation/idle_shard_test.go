package simulation

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// Shard 0 is on the first three nodes. They are down while the others upload its last block, and the orderers delete it.
func TestIdleShardReturnsAfterItsLastBlockHasExpired(t *testing.T) {
	t.Parallel()
	for name, prepareRestart := range map[string]func(*scenario, *machine){
		"power loss without the location": func(_ *scenario, m *machine) {
			m.disk.LosePower()
			m.location.isDown = true
		},
		"disks without the last commit": func(_ *scenario, m *machine) { m.disk = m.oldDisk },
		"empty disks":                   func(s *scenario, m *machine) { m.disk = s.NewDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, func(p *parameters) { p.nodeCount, p.hasLocation, p.localRetention = 6, true, 15*time.Second })
			replicas := s.listReplicas(0)
			s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
			last := s.newTransfer(2, 4)
			updates := s.startSubmission(receipt.WaitFinal, last)
			for end := s.Now() + time.Minute; !updates[0].Last && s.Now() < end; {
				for _, m := range replicas {
					m.oldDisk = m.disk.Clone()
				}
				s.runFor(50 * time.Millisecond)
			}
			s.requireLastReceipts(updates, receipt.StatusFinal, receipt.RefusalNone)
			other := s.startSubmission(receipt.WaitFinal, s.newTransfer(3, 5))
			s.requireLastReceipts(other, receipt.StatusFinal, receipt.RefusalNone)
			s.runFor(2 * time.Second)
			s.waitUntilResolved(func() string {
				s.observeNodes()
				if s.config.GetHistory().GetSnapshot().GetHeight() < uint64(other[0].Height) {
					return "no snapshot covers the last blocks"
				}
				return ""
			})

			restart := s.crash(replicas...)
			s.waitForColdHeight(other[0].Height)
			s.runFor(10 * time.Second)
			for _, m := range replicas {
				prepareRestart(s, m)
			}
			restart()
			s.runFor(5 * time.Second)
			s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)

			s.setLocationFaults(locationFaults{}, replicas...)
			resent := s.startSubmission(receipt.WaitFinal, last)
			s.requireLastReceipts(resent, receipt.StatusFinal, receipt.RefusalNone)
			if resent[0].Height != updates[0].Height {
				t.Errorf("the resend has height %d, expected %d", resent[0].Height, updates[0].Height)
			}
		})
	}
}
