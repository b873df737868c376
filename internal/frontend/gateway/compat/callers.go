package compat

import (
	"net"
	"net/http"
	"regexp"
	"strings"
)

// callerID tells S3 clients apart as far as their requests allow, since all share one access key. The zero value stands for all.
type callerID struct {
	address, userAgent string
	isManagedTransfer  bool // The request is part of "aws s3", or of a boto3 method such as download_file.
}

// managedTransferPattern matches the feature ID S3_TRANSFER in the user agent of botocore.
var managedTransferPattern = regexp.MustCompile(`^(Boto3|aws-cli)/.* m/(\S+,)?G(,| |$)`)

func getCallerID(request *http.Request) callerID {
	const maxUserAgentSize = 256
	address, _, _ := net.SplitHostPort(request.RemoteAddr)
	userAgent := request.UserAgent()
	return callerID{
		address: address, userAgent: strings.Clone(userAgent[:min(len(userAgent), maxUserAgentSize)]),
		isManagedTransfer: managedTransferPattern.MatchString(userAgent),
	}
}

func (c callerID) isRclone() bool { return strings.HasPrefix(c.userAgent, "rclone/") }

func (c callerID) isS3fs() bool { return strings.HasPrefix(c.userAgent, "s3fs/") }

// isBotocore recognizes boto3 and the aws CLI.
func (c callerID) isBotocore() bool {
	return strings.Contains(c.userAgent, "Boto") || strings.HasPrefix(c.userAgent, "aws-cli/")
}

// isAWSSDK recognizes a program that uses one of Amazon's other SDKs, which return a failed HeadObject as an error.
func (c callerID) isAWSSDK() bool { return strings.HasPrefix(c.userAgent, "aws-sdk-") }
