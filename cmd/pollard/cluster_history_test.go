package main

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
)

func TestNewClusterNeedsConditionalWrites(t *testing.T) {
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
}

func TestOmittedHistorySettingsAreSentOnlyBeforeVersion4(t *testing.T) {
	for clusterVersion, expected := range map[uint32]*pollardv1.HistorySettings{
		3: {Location: "/old", LocalRetention: durationpb.New(0)},
		4: {},
	} {
		settings := new(pollardv1.HistorySettings)
		fillHistorySettings(settings, &pollardv1.GetStatusResponse{
			ClusterVersion: clusterVersion, History: &pollardv1.HistoryStatus{Location: "/old", LocalRetention: durationpb.New(0)},
		})
		if !proto.Equal(settings, expected) {
			t.Errorf("in cluster version %d the settings are %v, expected %v", clusterVersion, settings, expected)
		}
	}
}
