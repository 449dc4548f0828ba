package syntax

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestIntegerIsDecimalAndInRange(t *testing.T) {
	for text, expected := range map[string]uint16{"0": 0, "010": 10, "08": 8, "65535": 65535} {
		if actual, err := ParseInteger[uint16](text); actual != expected || err != nil {
			t.Errorf("%q is %d with error %v, expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "-1", "+1", " 1", "0x10", "0b1", "1_0", "1.0", "1e3", "１", "65536", "18446744073709551616"} {
		if actual, err := ParseInteger[uint16](text); err == nil {
			t.Errorf("%q is %d, expected an error", text, actual)
		}
	}
	if actual, err := ParseInteger[int64]("9223372036854775808"); err == nil {
		t.Errorf("2^63 is %d, expected an error", actual)
	}
	if actual, _ := ParseInteger[uint64]("18446744073709551615"); actual != math.MaxUint64 {
		t.Errorf("2^64 - 1 is %d", actual)
	}
}

func TestFloatIsDecimalAndFinite(t *testing.T) {
	for text, expected := range map[string]float64{"010": 10, ".5": 0.5, "1e6": 1e6, "0x1p4": 0, "1_0": 0, "NaN": 0, "inf": 0, "1e999": 0, "-1": 0, "0,5": 0} {
		if actual, err := ParseFloat(text); actual != expected || (err == nil) != (expected != 0) {
			t.Errorf("%q is %v with error %v, expected %v", text, actual, err, expected)
		}
	}
}

func TestUUIDHasNoIgnoredCharacter(t *testing.T) {
	const canonical = "0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d40"
	for _, text := range []string{canonical, strings.ToUpper(canonical), "{" + canonical + "}", "urn:uuid:" + canonical, strings.ReplaceAll(canonical, "-", "")} {
		if id, ok := ParseUUID(text); !ok || id.String() != canonical {
			t.Errorf("%q is %s, expected %s", text, id, canonical)
		}
		for index := range len(text) {
			if id, _ := ParseUUID(text[:index] + "6" + text[index+1:]); id.String() == canonical {
				t.Errorf("character %d of %q is ignored", index, text)
			}
		}
	}
}

func TestPeriodEndsWhereTheNextStarts(t *testing.T) {
	expected := time.Date(2030, 2, 1, 0, 0, 0, -1, time.UTC)
	for _, text := range []string{
		"2030-01-31", "2030-01-31T23:59Z", "2030-01-31T23:59:59Z", "2030-01-31t23:59:59z", "2030-02-01 00:59:59+01:00",
		"2030-02-01T05:29:59+0530", "2030-01-31 18:59:59-05",
		"2030-01-31T23:59:59.9Z", "2030-01-31T23:59:59,999Z", "2030-01-31T23:59:59.999999Z", "2030-01-31T23:59:59.9999999999Z",
	} {
		if period, ok := ParsePeriod(text); !ok || !period.GetLastInstant().Equal(expected) {
			t.Errorf("%q ends at %s, expected %s", text, period.GetLastInstant(), expected)
		}
	}
	for _, text := range []string{"", "2030-02-30", "01/02/2030", "2030-01-31T23:59:59", "2030-01-31T24:00:00Z", "2030-01-31T12:00:00+01:60", "1896134399"} {
		if period, ok := ParsePeriod(text); ok {
			t.Errorf("%q is %v, expected an error", text, period)
		}
	}
}

func TestDurationNeedsAUnit(t *testing.T) {
	for text, expected := range map[string]time.Duration{"010s": 10 * time.Second, "1h30m": 90 * time.Minute, "7d": 168 * time.Hour, "7": 0, "1.5d": 0, "999999d": 0} {
		if actual, ok := ParseDuration(text); actual != expected || ok != (expected != 0) {
			t.Errorf("%q is %s, expected %s", text, actual, expected)
		}
	}
}

func TestHostHasOneReading(t *testing.T) {
	for host, expected := range map[string]bool{
		"host1": true, "Node_1.Example.com.": true, "1.example": true, "10.0.0.1": true, "[2001:db8::1]": true,
		"010.0.0.1": false, "10.1": false, "167772161": false, "0xa000001": false, "10.0.0.256": false, "10.0.0.1.": false,
		"": false, "a..b": false, "-a": false, "a b": false, "2001:db8::1": false, strings.Repeat("a", 64): false, strings.Repeat("a.", 127) + "a": false,
	} {
		if _, isURL := ParseURL("https://" + host + ":7422"); isURL != expected || IsDialableAddress(host+":7422") != expected {
			t.Errorf("the validity of host %q is not %t in both a URL and an address", host, expected)
		}
	}
	for _, address := range []string{"host1:", "host1:0", "host1:65536", "host1:https", "host1:0x50", "host1@host2:1", "host1:1?x", "host1:1#"} {
		if _, isURL := ParseURL("https://" + address); isURL || IsDialableAddress(address) {
			t.Errorf("address %q is accepted", address)
		}
	}
}
