package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/test/harness"
)

// startSeaweedFS runs an S3 server with the bucket "ledger" on loopback, and points the AWS variables at it.
func startSeaweedFS(t testing.TB) {
	binary, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS (weed) is not on PATH")
	}
	harness.WaitForCapacity(t, harness.DefaultProcessCount+1)
	directory, servers := t.TempDir(), []string{"s3", "master", "volume", "filer"}
	basePort, err := config.FindFreePorts(2 * len(servers))
	harness.RequireNoError(t, err)
	identities := `{"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "secret"}], "actions": ["Admin"]}]}`
	harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	arguments := []string{
		"server", "-s3", "-dir=" + directory, "-s3.config=s3.json", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64", "-volume.max=256", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	for index, server := range servers {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", server, basePort+2*index), fmt.Sprintf("-%s.port.grpc=%d", server, basePort+2*index+1))
	}
	address := fmt.Sprintf("127.0.0.1:%d", basePort)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": "http://" + address, "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_SESSION_TOKEN": "", "AWS_REGION": "",
	} {
		t.Setenv(name, value)
	}
	command := exec.CommandContext(t.Context(), binary, arguments...)
	command.Dir, command.Env = directory, []string{"TMPDIR=" + directory}
	harness.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	s3, err := minio.New(address, &minio.Options{Creds: credentials.NewEnvAWS(), MaxRetries: 1})
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, func() error { return s3.MakeBucket(t.Context(), "ledger", minio.MakeBucketOptions{}) })
	harness.WaitUntil(t, func() error {
		_, err := s3.PutObject(t.Context(), "ledger", "probe", strings.NewReader("probe"), 5, minio.PutObjectOptions{})
		return err
	})
}

func TestRestoreFromS3(t *testing.T) {
	harness.ForbidFaults(t)
	const location = "s3://ledger/backups/production"
	startSeaweedFS(t)
	l := &backedUpLedger{Cluster: harness.Start(t, harness.Options{Shards: 2, Accounts: 10})}
	l.makePayments(t)
	l.RunCommand(t, "backup", "--to", "s3://absent").RequireFailure(t, "s3://absent", "does not exist")
	l.restoreAndContinue(t, location, false)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	l.RunCommand(t, "backup", "--to", location).RequireFailure(t, location, "signature")
}
