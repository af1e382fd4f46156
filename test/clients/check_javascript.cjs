// Exercises the AWS SDK for JavaScript. Usage: check_javascript.cjs BUCKET ENDPOINT_URL

const assert = require("node:assert/strict");
const { randomBytes } = require("node:crypto");
const { test } = require("node:test");
const { GetObjectCommand, PutObjectCommand, S3, UploadPartCommand } = require("@aws-sdk/client-s3");
const { Upload } = require("@aws-sdk/lib-storage");
const { getSignedUrl } = require("@aws-sdk/s3-request-presigner");

const [bucket, endpoint] = process.argv.slice(2);
const client = new S3({ endpoint, forcePathStyle: true });

/**
 * @param {{Bucket: string, Key: string}} target
 * @returns {Promise<Buffer>}
 */
async function readObject(target) {
  const response = await fetch(await getSignedUrl(client, new GetObjectCommand(target)));
  assert.equal(response.status, 200);
  return Buffer.from(await response.arrayBuffer());
}

test("presigned PutObject", async () => {
  const target = { Bucket: bucket, Key: "presigned a+b" };
  const url = await getSignedUrl(client, new PutObjectCommand(target));
  const response = await fetch(url, { method: "PUT", body: "content" });
  assert.equal(response.status, 200, await response.text());
  assert.equal(String(await readObject(target)), "content");
});

test("presigned UploadPart", async () => {
  const target = { Bucket: bucket, Key: "presigned part" };
  const { UploadId } = await client.createMultipartUpload(target);
  const url = await getSignedUrl(client, new UploadPartCommand({ ...target, UploadId, PartNumber: 1 }));
  const response = await fetch(url, { method: "PUT", body: "part" });
  const Parts = [{ PartNumber: 1, ETag: response.headers.get("ETag") ?? "" }];
  await client.completeMultipartUpload({ ...target, UploadId, MultipartUpload: { Parts } });
  assert.equal(String(await readObject(target)), "part");
});

test("managed multipart upload", async () => {
  const target = { Bucket: bucket, Key: "large" };
  const content = randomBytes(11 << 20);
  await new Upload({ client, params: { ...target, Body: content } }).done();
  assert.ok(content.equals(await readObject(target)));
});
