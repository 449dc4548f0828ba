package dispatcher

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

// sendCopies tells each shard's next leader how far its jobs have got, in case this node and a prover fail together, as
// when a zone is lost. A lost message leaves the copies of its running jobs behind, which costs time only.
func (d *Dispatcher) sendCopies() {
	records := d.uncopiedProofs
	d.uncopiedProofs = nil
	for _, job := range d.jobs {
		if len(job.blocks) > 0 && job.progress != job.copiedProgress {
			records = append(records, prover.CopyJobRecord(job.record, prover.SliceProgress(job.progress, len(job.copiedProgress.GetLog())), nil))
			job.copiedProgress = job.progress
		}
	}
	var receivers []string
	receiverRecords := map[string][]*wire.ProofJobRecord{}
	for _, record := range records {
		if receiver := d.findNextLeader(block.ShardID(record.GetShard())); receiver != "" {
			if receiverRecords[receiver] == nil {
				receivers = append(receivers, receiver)
			}
			receiverRecords[receiver] = append(receiverRecords[receiver], record)
		}
	}
	for _, receiver := range receivers {
		d.options.Network.SendBulk(receiver, &wire.ProofJobCopies{Jobs: receiverRecords[receiver]})
	}
}

// findNextLeader returns the replica that an election would prefer after the loss of this node's zone, or "".
func (d *Dispatcher) findNextLeader(shard block.ShardID) string {
	if int(shard) >= len(d.config.GetPlacements()) {
		return ""
	}
	replicas, zone := d.config.GetPlacements()[shard].GetReplicas(), chain.FindNode(d.config, d.options.Name).GetZone()
	index := slices.IndexFunc(replicas, func(name string) bool {
		return name != d.options.Name && (zone == "" || chain.FindNode(d.config, name).GetZone() != zone)
	})
	if index < 0 {
		return ""
	}
	return replicas[index]
}

func (d *Dispatcher) handleCopies(copies *wire.ProofJobCopies) {
	for _, record := range copies.GetJobs() {
		d.copies.PutRecord(record)
	}
}
