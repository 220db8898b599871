package io.varve.storage.s3;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;

/**
 * A completely received HTTP response.
 *
 * @param body an unpooled heap buffer, which needs no release
 */
record S3Reply(int status, HttpHeaders headers, ByteBuf body) {}
