package io.varve.storage.s3;

import io.netty.handler.codec.http.HttpRequest;
import io.varve.storage.ObjectBody;

record SignedRequest(HttpRequest head, ObjectBody body) {}
