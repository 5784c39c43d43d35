package dev.mover.gateway.api.request;

/** A handler's result that is sent as it is, not as JSON. */
public record TextResponse(String contentType, String text) {}
