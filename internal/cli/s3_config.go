package cli

import (
	"fmt"
	"net/url"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"
)

// s3Settings is the result of s3-config.
type s3Settings struct {
	Endpoint  string `json:"endpoint"`
	Region    string `json:"region"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// s3ConfigTemplates is indexed by the value of --format. The arguments are the fields of s3Settings, in order.
var s3ConfigTemplates = map[string]string{
	"aws": `[profile custody]
endpoint_url = %[1]s
region = %[2]s
aws_access_key_id = %[3]s
aws_secret_access_key = %[4]s
s3 =
  addressing_style = path
  signature_version = s3v4
`,
	"rclone": `[custody]
type = s3
provider = Other
endpoint = %[1]s
region = %[2]s
access_key_id = %[3]s
secret_access_key = %[4]s
force_path_style = true
list_version = 2
list_url_encode = true
use_multipart_etag = true
`,
	"env": `export AWS_ENDPOINT_URL=%[1]s
export AWS_REGION=%[2]s
export AWS_DEFAULT_REGION=%[2]s
export AWS_ACCESS_KEY_ID=%[3]s
export AWS_SECRET_ACCESS_KEY=%[4]s
`,
}

func newS3ConfigCommand(app *application) *cobra.Command {
	var format, endpoint string
	command := &cobra.Command{
		Use:   "s3-config",
		Short: "Print the settings with which an S3 client reaches the gateway",
		Long:  "Print the settings with which an S3 client reaches the gateway. They include the secret key,\nso a file to which stdout is redirected becomes accessible only to its owner.",
		Example: `  eval "$(custody s3-config --format env)"
  custody s3-config --format aws >> ~/.aws/config     # then: aws --profile custody s3 ls
  custody s3-config --format rclone >> rclone.conf    # then: rclone --config rclone.conf lsd custody:`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return app.printS3Config(strings.ToLower(format), endpoint) },
	}
	command.Flags().StringVar(&format, "format", "env", "aws, rclone or env")
	command.Flags().StringVar(&endpoint, "endpoint", "http://"+defaultGatewayAddress, "`URL` of the gateway")
	return command
}

// restrictStdoutFile removes the permissions of the group and of others from a regular file to which stdout is redirected.
func (a *application) restrictStdoutFile() error {
	const groupAndOthers = 0o077
	stdout, isFile := a.stdout.Writer.(*os.File)
	if !isFile || runtime.GOOS == "windows" { // Windows has no such permission bits.
		return nil
	}
	status, err := stdout.Stat()
	if err != nil || !status.Mode().IsRegular() || status.Mode()&groupAndOthers == 0 {
		return err
	}
	return stdout.Chmod(status.Mode() &^ groupAndOthers)
}

func (a *application) printS3Config(format, endpoint string) error {
	text, isKnown := s3ConfigTemplates[format]
	if !isKnown {
		return newUsageError("--format is %q, expected aws, rclone or env", format)
	}
	if parsed, err := url.Parse(endpoint); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return newUsageError("--endpoint is %q, expected a URL such as http://%s", endpoint, defaultGatewayAddress)
	}
	loaded, path, err := a.loadProfile()
	if err != nil {
		return err
	}
	if loaded.S3AccessKey == "" || loaded.S3SecretKey == "" {
		return fmt.Errorf("profile %s has no s3_access_key or no s3_secret_key; add both", path)
	}
	if err := a.restrictStdoutFile(); err != nil {
		return fmt.Errorf("keep the secret key from other accounts: %w", err)
	}
	settings := s3Settings{Endpoint: endpoint, Region: "us-east-1", AccessKey: loaded.S3AccessKey, SecretKey: loaded.S3SecretKey}
	if a.isJSON {
		return a.printObject(settings)
	}
	quoteValue := func(value string) string { return value }
	if format == "env" {
		quoteValue = quoteShellWord
	}
	_, err = fmt.Fprintf(a.stdout, text, quoteValue(settings.Endpoint), settings.Region, quoteValue(settings.AccessKey), quoteValue(settings.SecretKey))
	return err
}
