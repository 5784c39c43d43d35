// The results of a search, and one resource's copies and moves.

import { createButton, createElement, createNote, createTable } from "./dom.js";
import { formatCount, formatSize } from "./format.js";
import { renderMoves, renderState } from "./views.js";

/** `pages` has one page for each kind of resource, or none if nothing was typed. */
export function renderSearchResults(pages) {
  const resources = pages
    .flatMap((page) => page.items)
    .sort((left, right) => left.name.localeCompare(right.name));
  const columns = {
    Name: ({ name, kind }) =>
      createButton(name, "resource", { "data-name": name, "data-kind": kind }),
    Kind: ({ kind, closed }) =>
      closed ? `${kind}, ${kind === "volume" ? "closed" : "deleted"}` : kind,
    Namespace: ({ namespace, moveId }) => (moveId ? `${namespace}, moving` : namespace),
  };
  return [
    pages.some((page) => page.nextCursor)
      ? createNote(`Only the first ${resources.length} matches are shown; type more of the name.`)
      : [],
    createTable(resources, columns, pages.length > 0 && "No name begins with this text."),
  ];
}

export function renderTopResources(namespace, busiest, largest) {
  const createList = (heading, { items }, emptyText) =>
    createTable(
      items,
      {
        [heading]: (resource) => resource.name,
        "Requests/s": (resource) => resource.requestsPerSecond.toFixed(1),
        Size: (resource) => formatSize(resource.sizeBytes),
      },
      emptyText,
    );
  return [
    createElement("h3", {}, namespace),
    createList("Busiest", busiest, "No resource is busy."),
    createList("Largest", largest),
  ];
}

export function renderResource({ resource, moves }) {
  const title = `${resource.name} is in ${resource.namespace}`;
  return [
    createElement("h3", {}, title, createButton("Close", "resource")),
    createTable(resource.copies, {
      "Copy in": (copy) => copy.namespace,
      Epoch: (copy) => copy.epoch,
      State: (copy) => renderState(copy.state),
      Version: (copy) => (copy.state === "UNKNOWN" ? "unknown" : formatCount(copy.version)),
    }),
    renderMoves(moves.toReversed()),
  ];
}
