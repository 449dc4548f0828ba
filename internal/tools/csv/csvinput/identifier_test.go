package csvinput

import (
	"strings"
	"testing"
)

// readAccountMap returns the first error in a file with the columns reference and id.
func readAccountMap(text string) error {
	reader, err := NewReader(strings.NewReader(text), Column{Name: "reference"}, Column{Name: "id", IsNumeric: true})
	for err == nil && reader.Next() {
		_, err = reader.ParseIdentifier(0)
	}
	if err != nil {
		return err
	}
	return reader.Err()
}

// requireError takes an empty expected as no error.
func requireError(t *testing.T, input string, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("%q gives the error %v, expected %q", input, err, expected)
	}
}

func TestIdentifierThatASpreadsheetReplacedIsRefused(t *testing.T) {
	for expected, values := range map[string][]string{
		"rounded to scientific notation": {
			"2.54712E+11", "2.54712e+11", "2,54712E+11", "2.54712E11", "2.55E+011", "3E+11", "3.E+11", "+2.54712E+11", "-1.2E-05",
			"254.712E+9", "2.54712345678E+11", "'2.54712E+11", "2.54712 E+11",
		},
		"error value": {"#NAME?", "#REF!", "#N/A", "########", "Err:509"},
		"":            {"254712345678", "+254712345678", "12e45", "5E123", "1.5", "route-66", "2.5E+11x", "a2.5E+11", "#17", "550e8400-e29b-41d4-a716-44665544e-11"},
	} {
		for _, value := range values {
			requireError(t, value, readAccountMap("reference;id\n"+value+";1\n"), expected)
		}
	}
}

func TestNumberWithAStrayCommaIsRefused(t *testing.T) {
	for rows, expected := range map[string]string{
		"a-1,12\na-2,1,903\n":      "line 3 has 3 fields and line 2 has 2, so its id may continue after the comma",
		"a-2,1,903 \na-1,12\n":     "line 2 has 3 fields and line 3 has 2",
		"a-2,1,903\n":              "line 2: the id may continue after the comma",
		"a-1,12,\na-2,1,903\n":     "",
		"a-1,12\na-2,1,new\n":      "",
		"a-1,12\na-2,\"1,903\"\n":  "",
		"a-1,1200,x\na-2,1,903\n":  "",
		"a-1,12,\na-2,1,903,new\n": "line 3 has 4 fields and the header has 3",
	} {
		requireError(t, rows, readAccountMap("reference,id,note\n"+rows), expected)
	}
}

func TestRequiredLastFieldIsNoDigitGroup(t *testing.T) {
	for text, expected := range map[string]string{
		"id,reference\n12,903\n13,904\n": "",
		"id,reference,note\n1,903,a-4\n": "line 2: the id may continue after the comma",
		"id,reference\n1,903,a-4\n":      "line 2 has 3 fields and the header has 2",
	} {
		requireError(t, text, readAccountMap(text), expected)
	}
}
