package status

import (
	"slices"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestStatusNamesExpiringCertificatesAndDuplicatesOnce(t *testing.T) {
	now := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	buildProcess := func(remainingDays ...int) discovery.Process {
		host := &wire.HostReport{CertificateExpiries: map[string]int64{}, Duplicates: map[string]string{"a": "details"}}
		for index, days := range remainingDays {
			host.CertificateExpiries[[]string{pki.TrustFile, pki.IdentityFile, pki.PublicIdentityFile}[index]] = now.AddDate(0, 0, days).Unix()
		}
		return discovery.Process{Host: host}
	}
	status := statusBuilder{GetStatusResponse: &pollardv1.GetStatusResponse{}, processes: map[string]discovery.Process{
		"a": buildProcess(90, 29, 30), "b": buildProcess(89, 29), "c": buildProcess(90, 30, -1), "unreachable": {},
	}}
	status.addCertificates(now)
	status.addDuplicates()
	expected := []string{
		"the certificate authority of b expires on 2030-03-31: replace it, starting with 'pollard certificates add-authority'",
		"the certificate of a, b expires on 2030-01-30: run 'pollard certificates renew'",
		"the API certificate of c expired on 2029-12-31: replace api.pem",
		"two processes have the identity a: details",
	}
	if first := status.GetCertificateExpiresAt().AsTime(); !slices.Equal(status.GetProblems(), expected) || !first.Equal(now.Add(-day)) {
		t.Errorf("the first expiry is %v and problems are %q, expected a day before %v and %q", first, status.GetProblems(), now, expected)
	}
}

func TestStatusNamesInvalidCertificateFilesAndAShardWithoutAProver(t *testing.T) {
	status := statusBuilder{
		GetStatusResponse: &pollardv1.GetStatusResponse{},
		processes:         map[string]discovery.Process{"node-1": {Host: &wire.HostReport{CredentialError: "identity.pem is truncated"}}},
		view:              &chain.View{Config: &wire.Config{Placements: []*wire.Placement{{}, {}}, Provers: []*wire.ProverConfig{{Name: "prover-1", Revoked: true}}}},
	}
	status.addCertificates(time.Now())
	status.addProvers(nil)
	expected := []string{"node-1 cannot restart with its certificate files: identity.pem is truncated", "shard 0 has no prover left"}
	if !slices.Equal(status.GetProblems(), expected) {
		t.Errorf("problems are %q, expected %q", status.GetProblems(), expected)
	}
}

func TestShortLivedAPICertificateIsAProblemOnlyInItsLastQuarter(t *testing.T) {
	now := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	for _, test := range []struct{ lifetimeDays, remainingDays, expected int }{{8, 7, 0}, {8, 1, 1}, {45, 15, 0}, {90, 29, 1}, {0, 7, 1}} {
		status := statusBuilder{GetStatusResponse: &pollardv1.GetStatusResponse{}, processes: map[string]discovery.Process{"a": {Host: &wire.HostReport{
			CertificateExpiries:           map[string]int64{pki.PublicIdentityFile: now.AddDate(0, 0, test.remainingDays).Unix()},
			ApiCertificateLifetimeSeconds: int64(test.lifetimeDays) * int64(day.Seconds()),
		}}}}
		status.addCertificates(now)
		if len(status.GetProblems()) != test.expected {
			t.Errorf("case %+v has the problems %q", test, status.GetProblems())
		}
	}
}
