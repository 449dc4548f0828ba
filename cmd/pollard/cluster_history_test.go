package main

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/history/location"
)

func TestNewClusterAndBackupNeedConditionalWrites(t *testing.T) {
	// The server has no object, and accepts every write.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
		} else if request.Method != http.MethodPut {
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	for _, name := range []string{"AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "test")
	}
	command, flags := new(cobra.Command), newHistoryFlags{target: "s3://bucket"}
	command.SetContext(t.Context())
	if _, err := flags.buildConfig(command); !errors.Is(err, location.ErrUnconditionalWrites) {
		t.Errorf("the error is %v, expected %v", err, location.ErrUnconditionalWrites)
	}
	if _, err := newBackupOptions(command, nil, "s3://bucket", defaultCommandTimeout); !errors.Is(err, location.ErrUnconditionalWrites) {
		t.Errorf("the error of a backup is %v, expected %v", err, location.ErrUnconditionalWrites)
	}
}
