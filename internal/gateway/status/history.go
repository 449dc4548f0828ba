package status

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// maxUploadLag is twice the recovery point, so that a failover alone is no problem.
	maxUploadLag = 10 * time.Second
	// maxVerificationDelay allows for the read-back of a large snapshot by the third candidate.
	maxVerificationDelay = 5 * time.Minute
	// maxDiskForecast keeps a forecast within time.Duration.
	maxDiskForecast = 100 * 365 * 24 * time.Hour
)

func convertMicros(micros uint64) time.Duration { return time.Duration(micros) * time.Microsecond }

// addHistory follows addNodes.
func (s statusBuilder) addHistory(reports []*wire.ReplicaReport) {
	config := s.view.Config
	history := config.GetHistory()
	s.Generation, s.ReadOnly = uint32(s.view.Generation()), s.view.Generation() == block.ReadOnlyGeneration
	s.Sealed = chain.IsSealed(config) && !s.ReadOnly
	s.ArchiveLocation, s.ArchivedHeight = config.GetArchiveLocation(), config.GetArchivedHeight()
	byNode := map[string]*wire.StorageReport{}
	for _, report := range reports {
		if report.GetStorage() != nil {
			byNode[report.GetNode()] = report.GetStorage()
		}
	}
	var best *wire.StorageReport // of the node that knows the newest manifest
	isSealUploaded := false
	for _, node := range s.Nodes {
		report := byNode[node.GetName()]
		if report == nil {
			continue
		}
		node.FreeDiskBytes = report.GetFreeBytes()
		if report.GetUsedBytesPerSecond() > 0 {
			seconds := min(float64(report.GetFreeBytes())/report.GetUsedBytesPerSecond(), maxDiskForecast.Seconds())
			node.DiskFullIn = durationpb.New(time.Duration(seconds) * time.Second)
		}
		if report.GetHistoryError() != "" && !chain.IsReplaced(config) {
			s.addProblem("history on %s: %s", node.GetName(), report.GetHistoryError())
		}
		if report.GetSuspensionCause() != "" && !chain.IsReplaced(config) {
			s.addProblem("%s proposes no blocks: %s", node.GetName(), report.GetSuspensionCause())
		}
		isSealUploaded = isSealUploaded || report.GetIsSealUploaded()
		if best == nil || report.GetUploadedHeight() > best.GetUploadedHeight() ||
			report.GetUploadedHeight() == best.GetUploadedHeight() && report.GetUploadLagMicros() < best.GetUploadLagMicros() {
			best = report
		}
	}
	if successor := config.GetSeal().GetSuccessorGeneration(); successor != 0 {
		s.addProblem("the chain is sealed, because a restored cluster of generation %d has replaced this one: stop it", successor)
	} else if s.Sealed {
		s.addProblem("the chain is sealed, so this cluster accepts no operations: continue the ledger with 'pollard restore'")
	}
	if history == nil {
		return
	}
	lag, verificationDelay := convertMicros(best.GetUploadLagMicros()), convertMicros(best.GetVerificationDelayMicros())
	s.History = &pollardv1.HistoryStatus{
		Location: history.GetLocation(), LocalRetention: durationpb.New(convertMicros(history.GetRetentionMicros())),
		Uploader: best.GetUploader(), UploadedHeight: max(best.GetUploadedHeight(), history.GetVerifiedHeight()), UploadLag: durationpb.New(lag),
		Verified: history.GetVerifiedManifest() != 0, VerifiedHeight: history.GetVerifiedHeight(),
		SnapshotHeight: history.GetSnapshot().GetHeight(), ColdHeight: history.GetColdHeight(), Fenced: chain.IsReplaced(config), SealUploaded: isSealUploaded,
		LostRanges: convert.BuildLostRanges(history),
	}
	switch {
	case history.GetIsFenced():
		s.addProblem("a restored cluster has taken %s over, or that location has final blocks that this cluster lacks, so it accepts no operations: stop it", history.GetLocation())
	case chain.IsReplaced(config):
	case lag > maxUploadLag:
		s.addProblem("%s lacks the transfers of the last %s", history.GetLocation(), lag.Round(time.Second))
	case location.IsIncomplete(history.GetSnapshot()):
		s.addProblem("%s has lost objects, and cannot be restored until the replicas have uploaded the next snapshot", history.GetLocation())
	case verificationDelay > maxVerificationDelay:
		s.addProblem("no other host has read %s back for %s, so nothing expires: all nodes must share it", history.GetLocation(), verificationDelay.Round(time.Second))
	}
}
