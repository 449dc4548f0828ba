package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/pollard-pay/pollard/internal/cluster/pki"
)

const (
	day = 24 * time.Hour
	// An API certificate of up to maxShortLifetime is a problem in its last quarter. ACME clients renew it before that.
	maxShortLifetime = 60 * day
)

// certificateKinds have the warning periods of the alert rules.
var certificateKinds = []struct {
	file, subject, remedy string
	warningPeriod         time.Duration
}{
	{pki.TrustFile, "certificate authority", "replace it, starting with 'pollard certificates add-authority'", 90 * day},
	{pki.IdentityFile, "certificate", "run 'pollard certificates renew'", 30 * day},
	{pki.PublicIdentityFile, "API certificate", "replace " + pki.PublicIdentityFile, 30 * day},
}

// addCertificates gives processes whose certificates expire on the same day one problem.
func (s statusBuilder) addCertificates(now time.Time) {
	for _, name := range slices.Sorted(maps.Keys(s.processes)) {
		if cause := s.processes[name].Host.GetCredentialError(); cause != "" {
			s.addProblem("%s cannot restart with its certificate files: %s", name, cause)
		}
	}
	for _, kind := range certificateKinds {
		namesByEvent := map[string][]string{}
		for _, name := range slices.Sorted(maps.Keys(s.processes)) {
			seconds, isReported := s.processes[name].Host.GetCertificateExpiries()[kind.file]
			if !isReported {
				continue
			}
			expiry, verb := time.Unix(seconds, 0).UTC(), "expires"
			if s.CertificateExpiresAt == nil || expiry.Before(s.CertificateExpiresAt.AsTime()) {
				s.CertificateExpiresAt = timestamppb.New(expiry)
			}
			if expiry.Before(now) {
				verb = "expired"
			}
			period, lifetime := kind.warningPeriod, time.Duration(s.processes[name].Host.GetApiCertificateLifetimeSeconds())*time.Second
			if kind.file == pki.PublicIdentityFile && lifetime > 0 && lifetime <= maxShortLifetime {
				period = lifetime / 4
			}
			if event := fmt.Sprint(verb, " on ", expiry.Format(time.DateOnly)); expiry.Sub(now) < period {
				namesByEvent[event] = append(namesByEvent[event], name)
			}
		}
		for _, event := range slices.Sorted(maps.Keys(namesByEvent)) {
			s.addProblem("the %s of %s %s: %s", kind.subject, strings.Join(namesByEvent[event], ", "), event, kind.remedy)
		}
	}
}

func (s statusBuilder) isDiskHung(name string) bool {
	return s.processes[name].Host.GetDiskHang() != ""
}

func (s statusBuilder) addHungDisks() {
	for _, name := range slices.Sorted(maps.Keys(s.processes)) {
		if s.isDiskHung(name) {
			s.addProblem("%s counts as failed, because its disk hangs: %s", name, s.processes[name].Host.GetDiskHang())
		}
	}
}

func (s statusBuilder) addDuplicates() {
	var problems []string
	for _, process := range s.processes {
		for name, description := range process.Host.GetDuplicates() {
			problems = append(problems, fmt.Sprintf("two processes have the identity %s: %s", name, description))
		}
	}
	slices.Sort(problems)
	s.Problems = append(s.Problems, slices.Compact(problems)...)
}
