package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// newSourceWithoutProofs records the heights 11 to 20 as unproven, of which only 15 has a proof.
func newSourceWithoutProofs(t *testing.T) *fakeSource {
	source := newFakeSource(t, 30)
	source.setConfig(11, func(config *wire.Config) { config.LastUnprovenHeight, config.Provers = 20, nil })
	source.setConfig(21, func(*wire.Config) {})
	for height := 11; height <= 20; height++ {
		if height != 15 {
			source.raw[height-1].Proof = nil
		}
	}
	return source
}

func TestRecordedRangeWithoutProofsPassesAndIsReported(t *testing.T) {
	report, err := Run(t.Context(), newSourceWithoutProofs(t), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if expected := []HeightRange{{11, 14}, {16, 20}}; !slices.Equal(report.UnprovenRanges, expected) || report.ProofCount != 21 ||
		!strings.Contains(report.String(), "heights 16 to 20 re-executed without proofs") {
		t.Errorf("the report has %d proofs and the ranges %v, expected 21 and %v:\n%s", report.ProofCount, report.UnprovenRanges, expected, report)
	}
}

func TestRecordedRangeExemptsNothingElse(t *testing.T) {
	for expected, alter := range map[string]func(*fakeSource){
		"height 10: invalid proof": func(s *fakeSource) { s.raw[9].Proof = nil },
		"height 21: invalid proof": func(s *fakeSource) { s.raw[20].Proof, s.raw[20].Config = nil, nil },
		"height 15: ":              func(s *fakeSource) { s.raw[14].Proof = s.raw[0].GetProof() },
		"height 12: ":              func(s *fakeSource) { s.raw[11].Body = s.raw[12].GetBody() },
	} {
		source := newSourceWithoutProofs(t)
		alter(source)
		if _, err := Run(t.Context(), source, Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the audit gives error %v, expected %q", err, expected)
		}
	}
}
