package sigv4

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/awssign"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// This file verifies uploads by HTML form. Their signature covers only a policy, which constrains the other fields.

// exemptFields need no condition in the policy.
var exemptFields = []string{"policy", "signature", "awsaccesskeyid", "x-amz-signature"}

// Policy holds the conditions of a form. It is not trusted until Verifier.Verify succeeds.
type Policy struct {
	// MinBytes and MaxBytes bound the size of the file.
	MinBytes, MaxBytes int64
	conditions         []fieldCondition
}

type fieldCondition struct {
	name, value string
	isPrefix    bool
}

func (c fieldCondition) acceptsValue(value string) bool {
	if !c.isPrefix {
		return value == c.value
	}
	if c.name != "content-type" {
		return strings.HasPrefix(value, c.value)
	}
	// A browser obeys the last element of a list of content types, so each one needs the prefix.
	lacksPrefix := func(element string) bool { return !strings.HasPrefix(strings.TrimSpace(element), c.value) }
	return !slices.ContainsFunc(strings.Split(value, ","), lacksPrefix)
}

// ParseForm extracts the signature, of Version 4 or 2, and the policy from fields, whose names are in lowercase.
func ParseForm(fields map[string]string) (*Authorization, *Policy, error) {
	authorization := &Authorization{
		AccessKey:     fields["awsaccesskeyid"],
		IsPresigned:   true,
		isVersion2:    fields["x-amz-signature"] == "",
		encodedPolicy: fields["policy"],
		timestamp:     fields["x-amz-date"],
		signature:     cmp.Or(fields["x-amz-signature"], fields["signature"]),
	}
	if authorization.encodedPolicy == "" {
		return nil, nil, errUnsigned
	}
	if authorization.signature == "" {
		return nil, nil, apierror.InvalidArgument.Errorf("the form has a policy, but no signature")
	}
	if !authorization.isVersion2 {
		err := authorization.parseCredential(fields["x-amz-credential"], apierror.InvalidArgument)
		if err != nil {
			return nil, nil, err
		}
	}
	policy, expiresAt, err := decodePolicy(authorization.encodedPolicy)
	if err != nil {
		return nil, nil, apierror.InvalidPolicyDocument.Errorf("the policy is invalid: %.200s", err.Error())
	}
	authorization.expiresAt = expiresAt
	return authorization, policy, nil
}

func decodePolicy(encoded string) (policy *Policy, expiresAt time.Time, err error) {
	text, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, expiresAt, err
	}
	var document struct {
		Expiration time.Time         `json:"expiration"`
		Conditions []json.RawMessage `json:"conditions"`
	}
	err = json.Unmarshal(text, &document)
	if err != nil {
		return nil, expiresAt, err
	}
	if document.Expiration.IsZero() || (len(document.Conditions) == 0) {
		return nil, expiresAt, errors.New("it needs an expiration and conditions")
	}
	policy = &Policy{MaxBytes: math.MaxInt64}
	for _, condition := range document.Conditions {
		if !policy.addFieldConditions(condition) && !policy.addSizeCondition(condition) {
			return nil, expiresAt, errors.New("unknown condition " + string(condition))
		}
	}
	return policy, document.Expiration, nil
}

// addFieldConditions accepts {"NAME": "VALUE"}, ["eq", "$NAME", "VALUE"] and ["starts-with", "$NAME", "PREFIX"].
func (p *Policy) addFieldConditions(encoded []byte) (isValid bool) {
	var valuesByName map[string]string
	err := json.Unmarshal(encoded, &valuesByName)
	if err == nil {
		for name, value := range valuesByName {
			p.conditions = append(p.conditions, fieldCondition{name: strings.ToLower(name), value: value})
		}
		return len(valuesByName) > 0
	}
	var elements []string
	err = json.Unmarshal(encoded, &elements)
	if (err != nil) || (len(elements) != 3) {
		return false
	}
	operator := strings.ToLower(elements[0])
	name, isField := strings.CutPrefix(strings.ToLower(elements[1]), "$")
	if !isField || ((operator != "eq") && (operator != "starts-with")) {
		return false
	}
	p.conditions = append(p.conditions, fieldCondition{name: name, value: elements[2], isPrefix: operator != "eq"})
	return true
}

// addSizeCondition accepts ["content-length-range", MIN, MAX].
func (p *Policy) addSizeCondition(encoded []byte) (isValid bool) {
	var operator string
	var minBytes, maxBytes int64
	elements := []any{&operator, &minBytes, &maxBytes}
	err := json.Unmarshal(encoded, &elements)
	if (err != nil) || (len(elements) != 3) || (operator != "content-length-range") || (minBytes < 0) {
		return false
	}
	p.MinBytes = max(p.MinBytes, minBytes)
	p.MaxBytes = min(p.MaxBytes, maxBytes)
	return true
}

// CheckFields requires that fields satisfy every condition, and that every field has a condition.
func (p *Policy) CheckFields(fields map[string]string) error {
	coveredNames := map[string]bool{}
	for _, condition := range p.conditions {
		coveredNames[condition.name] = true
		if !condition.acceptsValue(fields[condition.name]) {
			return apierror.AccessDenied.Errorf("the field %.64q does not satisfy the policy", condition.name)
		}
	}
	for name := range fields {
		if !coveredNames[name] && !slices.Contains(exemptFields, name) {
			return apierror.AccessDenied.Errorf("the policy has no condition for the field %.64q", name)
		}
	}
	return nil
}

func verifyPolicySignature(authorization *Authorization, secret string) error {
	var expected string
	if authorization.isVersion2 {
		expected = signVersion2(secret, authorization.encodedPolicy)
	} else {
		key := awssign.DeriveKeyBytes(secret, authorization.timestamp[:awssign.DateLength], authorization.getRegion())
		expected = hex.EncodeToString(awssign.ComputeHMAC(key, []byte(authorization.encodedPolicy)))
	}
	if !AreEqual(expected, authorization.signature) {
		return errSignatureMismatch
	}
	return nil
}
