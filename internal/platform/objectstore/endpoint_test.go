package objectstore

import (
	"testing"
	"time"
)

// With a region, presigning sends no request.
func TestOnlyADualStackEndpointIsDualStack(t *testing.T) {
	for endpoint, expected := range map[string]string{
		"":                                   "bucket.s3.eu-west-1.amazonaws.com",
		"https://s3.eu-west-1.amazonaws.com": "bucket.s3.eu-west-1.amazonaws.com",
		"https://s3.dualstack.eu-west-1.amazonaws.com": "bucket.s3.dualstack.eu-west-1.amazonaws.com",
	} {
		setOnlyAWSVariables(t, map[string]string{"AWS_ENDPOINT_URL": endpoint, "AWS_REGION": "eu-west-1", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"})
		bucket, err := Open("s3://bucket", time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := bucket.(*bucketStore).client.PresignedGetObject(t.Context(), "bucket", "name", time.Minute, nil); err != nil || actual.Host != expected {
			t.Errorf("the endpoint %q gives the URL %v and the error %v, expected the host %s", endpoint, actual, err, expected)
		}
	}
}
