/** One client for S3 and its look-alikes. Nothing here loads the AWS SDK before the first request. */
package reckon.s3;
