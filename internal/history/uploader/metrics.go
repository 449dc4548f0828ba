package uploader

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

type metrics struct {
	uploadedBytes prometheus.Counter
	errors        *prometheus.CounterVec
}

func newMetrics(s *Service) *metrics {
	factory := promauto.With(s.Metrics)
	addGauge := func(name, help string, getValue func(Status, *wire.HistoryConfig) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "pollard_history_" + name, Help: help}, func() float64 {
			if s.Chain.View() == nil {
				return 0
			}
			return getValue(s.GetStatus(), s.getHistory())
		})
	}
	convertBool := func(isSet bool) float64 { return map[bool]float64{true: 1}[isSet] }
	addGauge("upload_lag_seconds", "Age of the oldest final block that the location lacks, as far as this node knows.",
		func(status Status, _ *wire.HistoryConfig) float64 { return status.UploadLag.Seconds() })
	addGauge("verification_delay_seconds", "Time for which a read-back by another host has been due.",
		func(status Status, _ *wire.HistoryConfig) float64 { return status.VerificationDelay.Seconds() })
	addGauge("failing", "1 while this node's last access to the location has failed.",
		func(status Status, _ *wire.HistoryConfig) float64 { return convertBool(status.Err != nil) })
	addGauge("fenced", "1 if the chain is sealed, or the location shows that this cluster must order no block.",
		func(status Status, _ *wire.HistoryConfig) float64 {
			view := s.Chain.View()
			isSealed := chain.IsSealed(view.Config) && view.Generation() != block.ReadOnlyGeneration
			return convertBool(isSealed || status.SuspensionCause != nil || status.fence.isFenced)
		})
	addGauge("uploaded_height", "Height of the newest manifest that this node has seen.",
		func(status Status, _ *wire.HistoryConfig) float64 { return float64(status.UploadedHeight) })
	addGauge("snapshot_height", "Height from which a restore starts.",
		func(_ Status, history *wire.HistoryConfig) float64 { return float64(history.GetSnapshot().GetHeight()) })
	addGauge("cold_height", "Height up to which local data may be deleted.",
		func(_ Status, history *wire.HistoryConfig) float64 { return float64(history.GetColdHeight()) })
	return &metrics{
		uploadedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "pollard_history_uploaded_bytes_total", Help: "Bytes of blocks that this node has uploaded."}),
		errors:        factory.NewCounterVec(prometheus.CounterOpts{Name: "pollard_history_errors_total", Help: "Failed attempts, by task."}, []string{"task"}),
	}
}
