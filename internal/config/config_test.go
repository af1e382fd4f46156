package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const clientText = `cluster_id = "c1"
metadata_addresses = ["[::1]:7400"]
access_key = "key"
secret_key = "hidden"
`

func loadClientText(t *testing.T, text string) (Client, error) {
	path := filepath.Join(t.TempDir(), "client.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadClient(path)
}

func TestLoadClientAcceptsEncodingsOfEditors(t *testing.T) {
	windowsText := strings.ReplaceAll(clientText, "\n", "\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsText)
	require.NoError(t, err)
	expected := Client{
		ClusterID: "c1", MetadataAddresses: []string{"[::1]:7400"}, AccessKey: "key", SecretKey: "hidden",
	}
	for _, text := range []string{clientText, windowsText, "\ufeff" + windowsText, utf16Text} {
		loaded, err := loadClientText(t, text)
		require.NoError(t, err)
		require.Equal(t, expected, loaded)
	}
}

func TestLoadClientNamesCauseWithoutSecret(t *testing.T) {
	for expectedMessage, text := range map[string]string{
		`client.toml:5: unknown key "timeout"`: clientText + "timeout = 5\n",
		"client.toml:4:":                       strings.Replace(clientText, `"hidden"`, `"hidden`, 1),
		"cluster_id is missing":                "",
		"expected HOST:PORT":                   strings.Replace(clientText, ":7400", "", 1),
		"exceeds the limit":                    strings.Repeat("#", maxFileBytes+1),
	} {
		_, err := loadClientText(t, text)
		require.ErrorContains(t, err, expectedMessage)
		require.NotContains(t, err.Error(), "hidden")
	}
}

func TestWriteFileIsPrivateAndReadable(t *testing.T) {
	expected, err := loadClientText(t, clientText)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "copy.toml")
	require.NoError(t, WriteFile(path, expected))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	loaded, err := LoadClient(path)
	require.NoError(t, err)
	require.Equal(t, expected, loaded)
}

func TestDefaultSettingsAreValidAndSurviveConversion(t *testing.T) {
	for _, settings := range []Settings{NewDevSettings(), NewFleetSettings()} {
		require.NoError(t, settings.ToProto().Validate())
		require.Equal(t, settings, NewSettingsFromProto(settings.ToProto()))
	}
}

func TestSizeWithCommaIsRefused(t *testing.T) {
	var size ByteCount
	for _, text := range []string{"1,5MiB", "1,500 MiB"} {
		require.ErrorContains(t, size.Set(text), "expected no comma")
	}
	require.NoError(t, size.Set("1.5MiB"))
	require.EqualValues(t, 3<<19, size)
}
