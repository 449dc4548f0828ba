package location

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"
)

// This file fences a cluster of version 4, which knows no successor object. A restore writes a probe to the shared prefix,
// and if nobody answers that, a takeover: a manifest with another owner.

// ProbeTimeout is the time within which a live cluster answers a probe, also if its uploader has just failed. It
// decides only whether a restore is refused.
const ProbeTimeout = 6 * time.Second

// maskedOriginPrefix appears in the error with which an earlier release refuses a masked takeover.
const maskedOriginPrefix = "taken-over-by-cluster-version-5/"

// Probe asks the owner to write the next manifest. An idle cluster writes none otherwise. If only the marker cannot be
// written, it returns the probe with the error.
func (h *Head) Probe(ctx context.Context) (*Head, error) {
	probe, err := h.Amend(ctx, func(next *Manifest) { next.IsProbe, next.Nonce = true, rand.Text() })
	if err != nil {
		return nil, err
	}
	// The marker must precede only the takeover. Before the probe, it could name a manifest that another writer creates.
	name := formatProbeMarkerName(probe.Number)
	if err := h.objects.WriteObject(ctx, name, []byte(name)); err != nil {
		return probe, fmt.Errorf("write %s/%s: %w", h.objects, name, err)
	}
	return probe, nil
}

// formatProbeMarkerName names the object that says, by its existence alone, that the manifest of number may be a probe.
func formatProbeMarkerName(number uint64) string { return fmt.Sprintf("probes/%012d", number) }

// maskTakeover returns the stored form of a takeover that ends the shared prefix. A release that knows only that prefix
// must read it, to be fenced, but would take it for the newest manifest for ever. Without its origin, that release
// cannot restore it. With a height that no chunk has, it cannot reclaim the location either.
func maskTakeover(manifest Manifest) Manifest {
	manifest.Origin, manifest.Height = maskedOriginPrefix+manifest.Origin, manifest.Height+1
	return manifest
}

// unmaskTakeover is the inverse of maskTakeover, and leaves any other manifest as it is.
func (m *Manifest) unmaskTakeover() {
	m.Origin, m.isTakeover = strings.CutPrefix(m.Origin, maskedOriginPrefix)
	if m.isTakeover {
		m.Height--
	}
}
