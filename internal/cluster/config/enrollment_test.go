package config

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

func loadEnrollment(t *testing.T, process *Process) *Enrollment {
	t.Helper()
	enrollment, err := process.LoadEnrollment()
	requireNoError(t, err)
	return enrollment
}

func TestRenewalKeepsTheEnrollmentIDOfTheGenesis(t *testing.T) {
	c := createTestCluster(t)
	// Either file alone has the ID.
	requireNoError(t, os.Remove(filepath.Join(c.Processes[0].Directory, enrollmentFile)))
	requireNoError(t, os.WriteFile(filepath.Join(c.Processes[1].Directory, pki.IdentityFile), []byte("damaged"), 0o600))
	requireNoError(t, c.RenewCertificates())
	for _, process := range c.Processes {
		if actual, expected := loadEnrollment(t, process).ID, chain.GetEnrollmentID(c.Genesis.GetConfig(), process.Name); actual != expected || !pki.IsEnrollmentID(actual) {
			t.Errorf("%s has the enrollment ID %q, expected %q", process.Name, actual, expected)
		}
	}
	requireNoError(t, os.WriteFile(filepath.Join(c.Processes[0].Directory, enrollmentFile), nil, 0o600))
	requireError(t, c.RenewCertificates(), "enrollment is damaged")
}

func TestReplacementListsTheEnrollmentsThatItOverwrites(t *testing.T) {
	c := createTestCluster(t)
	process := c.FindProcess("node-1")
	var expected []string
	for range 2 {
		expected = slices.Insert(expected, 0, loadEnrollment(t, process).ID)
		_, err := c.IssueProcess(&process.Member, nil)
		requireNoError(t, err)
		if actual := loadEnrollment(t, process); !slices.Equal(actual.SupersededIDs, expected) || slices.Contains(expected, actual.ID) {
			t.Errorf("the enrollment is %+v, expected a new ID that supersedes %v", actual, expected)
		}
	}
}

func TestProverKeyOfAnotherEnrollmentIsRefused(t *testing.T) {
	c := createTestCluster(t)
	prover := c.FindProcess("prover-1")
	path := filepath.Join(prover.Directory, proverKeyFile)
	oldKey, err := os.ReadFile(path)
	requireNoError(t, err)
	_, err = c.IssueProcess(&prover.Member, nil)
	requireNoError(t, err)
	loadEnrollment(t, prover)
	requireNoError(t, os.WriteFile(path, oldKey, 0o600))
	_, err = prover.LoadEnrollment()
	requireError(t, err, "the key may be a revoked one")
}

// An earlier release renews a certificate without its ID.
func TestRunningProcessKeepsItsCertificateIfARenewalDropsTheID(t *testing.T) {
	c := createTestCluster(t)
	process := c.FindProcess("node-1")
	credentials, err := process.LoadCredentials()
	requireNoError(t, err)
	requireNoError(t, c.writeCredentials(process.Directory, process.Name, string(process.Role), "", nil))
	_, err = credentials.Reload()
	requireError(t, err, "renew it with this release")
	requireNoError(t, c.RenewCertificates())
	_, err = credentials.Reload()
	requireNoError(t, err)
}

func TestReplacementListsTheEnrollmentOfADeletedDirectory(t *testing.T) {
	c := createTestCluster(t)
	process := c.FindProcess("node-1")
	registeredID := loadEnrollment(t, process).ID
	_, err := c.IssueProcess(&process.Member, nil)
	requireNoError(t, err)
	expected := []string{loadEnrollment(t, process).ID, registeredID}
	requireNoError(t, os.RemoveAll(process.Directory))
	_, err = c.IssueProcess(&process.Member, nil)
	requireNoError(t, err)
	if actual := loadEnrollment(t, process).SupersededIDs; !slices.Equal(actual, expected) {
		t.Errorf("the new directory supersedes %v, expected %v", actual, expected)
	}
}
