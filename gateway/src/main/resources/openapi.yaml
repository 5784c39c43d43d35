openapi: 3.1.0
info:
  title: mover
  version: '1'
  description: Times are epoch milliseconds and sizes are bytes. An operation needs an admin token unless
    its x-scope names a narrower one. docs/api.md explains the fields.
servers:
- url: /api/v1
security:
- {token: []}
paths:
  /repositories:
    post:
      operationId: createRepository
      summary: Create an empty repository
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
                namespace: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listRepositories
      summary: List repositories by name
      parameters:
      - {name: namespace, in: query, schema: {type: string}}
      - {name: prefix, in: query, schema: {type: string}}
      - {name: limit, in: query, schema: {type: integer, format: int64}}
      - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/ResourcePage'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/show:
    get:
      operationId: showRepository
      summary: Show a repository and its copies
      parameters:
      - {name: name, in: query, required: true, schema: {type: string}}
      - {name: replicas, in: query, schema: {type: boolean}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/deletion:
    get:
      operationId: showRepositoryDeletion
      summary: Tell whether a repository was deleted, also after its purge
      description: False for one that was lost with its namespace, for an unknown id, and for one that was purged before a directory rebuild.
      parameters:
      - {name: id, in: query, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [deleted]
                properties:
                  deleted: {type: boolean}
        default: {$ref: '#/components/responses/Error'}
  /repositories/set-head:
    post:
      operationId: setRepositoryHead
      summary: Set the default branch
      x-scope: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, branch]
              properties:
                name: {type: string}
                branch: {type: string}
                force: {type: boolean}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/policy:
    get:
      operationId: showRepositoryPolicy
      summary: Show a repository's policy
      x-scope: read
      parameters:
      - {name: name, in: query, required: true, schema: {type: string}}
      - {name: id, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: updateRepositoryPolicy
      summary: Change the rules that the fields name, in the order of the fields
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
                id: {type: string, description: The status is 404 unless the name has this id}
                clear: {type: boolean}
                unprotect: {type: array, items: {type: string}}
                unhide: {type: array, items: {type: string}}
                protect: {type: array, items: {type: string}}
                hide: {type: array, items: {type: string}}
                maxBlobBytes: {type: integer, format: int64, description: 0 removes the limit}
                readOnly: {type: boolean}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/reflog:
    get:
      operationId: listRepositoryReflog
      summary: List a repository's ref updates, newest first
      description: A cursor is the position after the page's first entry. Hidden refs need an admin token.
      x-scope: read
      parameters:
      - {name: name, in: query, required: true, schema: {type: string}}
      - {name: id, in: query, schema: {type: string}}
      - {name: limit, in: query, schema: {type: integer, format: int64}}
      - {name: cursor, in: query, schema: {type: string}}
      - {name: afterVersion, in: query, schema: {type: integer, format: int64}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/ReflogPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/reflog/restore:
    post:
      operationId: restoreRepositoryReflog
      summary: Append exported entries, oldest first, to a reflog that has exactly `position` entries
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, position, entries]
              properties:
                name: {type: string}
                id: {type: string}
                position: {type: integer, format: int64}
                entries: {type: array, items: {$ref: '#/components/schemas/ReflogEntry'}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Identifier'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/rename:
    post:
      operationId: renameRepository
      summary: Change the name of a repository
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, newName]
              properties:
                name: {type: string}
                newName: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/copy:
    post:
      operationId: copyRepository
      summary: Start to copy a repository to a new one
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, newName]
              properties:
                name: {type: string}
                newName: {type: string}
                namespace: {type: string}
                readOnly: {type: boolean}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/CopyJob'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/changes:
    post:
      operationId: listRepositoryChanges
      summary: List the repositories that have changed since a cursor
      x-scope: read
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                cursor: {type: string}
                limit: {type: integer, minimum: 1, maximum: 10000}
                waitMillis: {type: integer, minimum: 0, maximum: 60000}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/FeedPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/delete:
    post:
      operationId: deleteRepository
      summary: Delete a repository, reversibly
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/gc:
    post:
      operationId: repackRepository
      summary: Repack or prune a repository, and return once the result is committed
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
                pruneMillis: {type: integer, format: int64, description: Also erases the objects that neither a ref nor a younger reflog entry reaches}
                eraseLfsOids: {type: array, maxItems: 100, items: {type: string}, description: LFS objects that the prune also erases}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Repack'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: showRepack
      summary: Show which replicas have yet to delete the packs that a repack replaced
      parameters:
      - {name: id, in: query, required: true, schema: {type: string}}
      - {name: version, in: query, required: true, schema: {type: integer, format: int64}}
      - {name: remainingCopies, in: query, schema: {type: boolean}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/RepackStatus'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/purge:
    post:
      operationId: purgeRepository
      summary: End the retention of a deleted repository and its old copies
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Purge'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes/purge:
    post:
      operationId: purgeVolume
      summary: End the retention of a closed volume and its old copies
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Purge'}}}
        default: {$ref: '#/components/responses/Error'}
  /repositories/restore:
    post:
      operationId: restoreRepository
      summary: Restore a deleted repository
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes:
    post:
      operationId: createVolume
      summary: Create a sparse volume
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, sizeBytes]
              properties:
                name: {type: string}
                sizeBytes: {type: integer, format: int64}
                namespace: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listVolumes
      summary: List volumes by name
      parameters:
      - {name: namespace, in: query, schema: {type: string}}
      - {name: prefix, in: query, schema: {type: string}}
      - {name: limit, in: query, schema: {type: integer, format: int64}}
      - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/ResourcePage'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes/show:
    get:
      operationId: showVolume
      summary: Show a volume and its copies
      parameters:
      - {name: name, in: query, required: true, schema: {type: string}}
      - {name: replicas, in: query, schema: {type: boolean}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes/copy:
    post:
      operationId: copyVolume
      summary: Start to copy a volume to a new one
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, newName]
              properties:
                name: {type: string}
                newName: {type: string}
                namespace: {type: string}
                readOnly: {type: boolean}
                temporary: {type: boolean, description: Needs readOnly. The copy is purged unless it is renewed within each sweep.temporaryLease}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/CopyJob'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes/resize:
    post:
      operationId: resizeVolume
      summary: Grow a volume
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, sizeBytes]
              properties:
                name: {type: string}
                sizeBytes: {type: integer, format: int64}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes/rename:
    post:
      operationId: renameVolume
      summary: Change the name of a volume
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, newName]
              properties:
                name: {type: string}
                newName: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
  /copy-jobs/{id}:
    get:
      operationId: showCopyJob
      summary: Show a copy, by the id of the new resource; waits until it has ended
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: waitMillis, in: query, schema: {type: integer, minimum: 0, maximum: 60000}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/CopyJob'}}}
        default: {$ref: '#/components/responses/Error'}
  /copy-jobs/{id}/cancel:
    post:
      operationId: cancelCopyJob
      summary: Cancel a copy, unless it is complete
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/CopyJob'}}}
        default: {$ref: '#/components/responses/Error'}
  /copy-jobs/{id}/renew:
    post:
      operationId: renewCopyJob
      summary: Renew the lease of a temporary copy
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/CopyJob'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes/attach:
    post:
      operationId: attachVolume
      summary: Attach a volume and fence its previous attachment
      x-scope: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Attachment'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes/attach-for-import:
    post:
      operationId: attachVolumeForImport
      summary: Attach a volume that no client has attached, and record the import
      x-scope: write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
                force: {type: boolean}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Attachment'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes/attach-read-only:
    post:
      operationId: attachVolumeReadOnly
      summary: Export a volume without fencing
      x-scope: read
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Attachment'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes/close:
    post:
      operationId: closeVolume
      summary: Close a volume, reversibly
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
  /volumes/reopen:
    post:
      operationId: reopenVolume
      summary: Reopen a closed volume
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resource'}}}
        default: {$ref: '#/components/responses/Error'}
  /resources/bulk-create:
    post:
      operationId: createResources
      summary: Create up to 10,000 resources
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [items]
              properties:
                items: {type: array, items: {$ref: '#/components/schemas/BulkItem'}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/BulkResultPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /moves:
    post:
      operationId: startMove
      summary: Start a move
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, to]
              properties:
                name: {type: string}
                to: {type: string}
                hold: {type: boolean}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Move'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listMoves
      summary: List moves, oldest first
      parameters:
      - {name: state, in: query, schema: {$ref: '#/components/schemas/MoveState'}}
      - {name: namespace, in: query, schema: {type: string}}
      - {name: name, in: query, schema: {type: string}}
      - {name: latest, in: query, schema: {type: boolean}}
      - {name: limit, in: query, schema: {type: integer, format: int64}}
      - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/MovePage'}}}
        default: {$ref: '#/components/responses/Error'}
  /moves/{id}:
    get:
      operationId: showMove
      summary: Show a move, optionally waiting for it
      parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      - {name: waitMillis, in: query, schema: {type: integer, format: int64}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Move'}}}
        default: {$ref: '#/components/responses/Error'}
  /moves/{id}/release:
    post:
      operationId: releaseMove
      summary: Let a held move cut over
      parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Move'}}}
        default: {$ref: '#/components/responses/Error'}
  /moves/{id}/cancel:
    post:
      operationId: cancelMove
      summary: Abort a move that has not sealed
      parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                waitMillis: {type: integer, format: int64}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Move'}}}
        default: {$ref: '#/components/responses/Error'}
  /moves/{id}/revert:
    post:
      operationId: revertMove
      summary: Move back to the source with all later writes
      parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Move'}}}
        default: {$ref: '#/components/responses/Error'}
  /moves/{id}/diff:
    get:
      operationId: diffMove
      summary: Compare each replica of a diverged old copy
      parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Diff'}}}
        default: {$ref: '#/components/responses/Error'}
  /moves/{id}/resolve:
    post:
      operationId: resolveMove
      summary: Save or discard the differences and delete the old copy
      parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [action, fingerprint]
              properties:
                action: {type: string, enum: [save, discard]}
                fingerprint: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Resolution'}}}
        default: {$ref: '#/components/responses/Error'}
  /drains:
    post:
      operationId: startDrain
      summary: Drain a namespace, or the named resources of it
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [namespace]
              properties:
                namespace: {type: string}
                to: {type: array, items: {type: string}}
                concurrency: {type: integer, format: int64}
                maxBytesPerSecond: {type: integer, format: int64}
                window: {type: string, description: 'HH:MM-HH:MM, in UTC'}
                names: {type: array, items: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Drain'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listDrains
      summary: List the latest drain of each namespace
      parameters:
      - {name: limit, in: query, schema: {type: integer, format: int64}}
      - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/DrainPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /drain-plans:
    post:
      operationId: startDrainPlan
      summary: Drain several namespaces as one plan
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [namespaces]
              properties:
                namespaces: {type: array, items: {type: string}}
                to: {type: array, items: {type: string}}
                concurrency: {type: integer, format: int64}
                maxBytesPerSecond: {type: integer, format: int64}
                window: {type: string}
                names: {type: array, items: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/PlanStatus'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: showDrainPlan
      summary: Show the drains of comma-separated namespaces, or of all that are being retired
      parameters:
      - {name: namespaces, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/PlanStatus'}}}
        default: {$ref: '#/components/responses/Error'}
  /drains/plan:
    post:
      operationId: planDrain
      summary: Plan the drains of either `namespace` or `namespaces` without starting them
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                namespace: {type: string}
                namespaces: {type: array, items: {type: string}}
                window: {type: string}
                to: {type: array, items: {type: string}}
                concurrency: {type: integer, format: int64}
                maxBytesPerSecond: {type: integer, format: int64}
                names: {type: array, items: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/DrainPlan'}}}
        default: {$ref: '#/components/responses/Error'}
  /drains/{namespace}:
    get:
      operationId: showDrain
      summary: Show a drain, optionally waiting for it
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      - {name: waitMillis, in: query, schema: {type: integer, format: int64}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Drain'}}}
        default: {$ref: '#/components/responses/Error'}
  /drains/{namespace}/changed:
    get:
      operationId: checkDrainForChange
      summary: Tell whether a drain's status may have changed, without listing its copies
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      - {name: changeToken, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/DrainChange'}}}
        default: {$ref: '#/components/responses/Error'}
  /drains/{namespace}/failures:
    get:
      operationId: listDrainFailures
      summary: List the failed resources of a drain
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      - {name: limit, in: query, schema: {type: integer, format: int64}}
      - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/DrainFailurePage'}}}
        default: {$ref: '#/components/responses/Error'}
  /drains/{namespace}/pause:
    post:
      operationId: pauseDrain
      summary: Start no further moves
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Drain'}}}
        default: {$ref: '#/components/responses/Error'}
  /drains/{namespace}/resume:
    post:
      operationId: resumeDrain
      summary: Continue a drain and retry its failures
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Drain'}}}
        default: {$ref: '#/components/responses/Error'}
  /drains/{namespace}/cancel:
    post:
      operationId: cancelDrain
      summary: End a drain and cancel its moves
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Drain'}}}
        default: {$ref: '#/components/responses/Error'}
  /drains/{namespace}/update:
    post:
      operationId: updateDrain
      summary: Change the destinations or limits
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                window: {type: string}
                to: {type: array, items: {type: string}}
                concurrency: {type: integer, format: int64}
                maxBytesPerSecond: {type: integer, format: int64}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Drain'}}}
        default: {$ref: '#/components/responses/Error'}
  /rebalances:
    post:
      operationId: rebalanceNamespace
      summary: Plan or start a partial drain that frees space or lowers load
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                by: {type: string, enum: [space, load]}
                window: {type: string}
                namespace: {type: string}
                to: {type: array, items: {type: string}}
                concurrency: {type: integer, format: int64}
                maxBytesPerSecond: {type: integer, format: int64}
                sizeBytes: {type: integer, format: int64}
                dryRun: {type: boolean}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Rebalance'}}}
        default: {$ref: '#/components/responses/Error'}
  /sweeps:
    post:
      operationId: runSweep
      summary: Run one sweep
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                dryRun: {type: boolean}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Sweep'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listSweeps
      summary: List sweeps, newest first
      parameters:
      - {name: limit, in: query, schema: {type: integer, format: int64}}
      - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/SweepPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /audit:
    get:
      operationId: auditCopies
      summary: List leftover copies, unexplained directories and groups that lack members
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Sweep'}}}
        default: {$ref: '#/components/responses/Error'}
  /events:
    get:
      operationId: listEvents
      summary: List deletions and operator actions, newest first
      parameters:
      - {name: limit, in: query, schema: {type: integer, format: int64}}
      - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/EventPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /namespaces:
    get:
      operationId: listNamespaces
      summary: List namespaces
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/NamespacePage'}}}
        default: {$ref: '#/components/responses/Error'}
  /namespaces/{namespace}:
    get:
      operationId: showNamespace
      summary: Show capacity, load and members
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Namespace'}}}
        default: {$ref: '#/components/responses/Error'}
  /namespaces/{namespace}/open:
    post:
      operationId: openNamespace
      summary: Accept new copies
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Namespace'}}}
        default: {$ref: '#/components/responses/Error'}
  /namespaces/{namespace}/close:
    post:
      operationId: closeNamespace
      summary: Refuse new copies
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Namespace'}}}
        default: {$ref: '#/components/responses/Error'}
  /namespaces/{namespace}/label:
    post:
      operationId: labelNamespace
      summary: Set labels, and remove those with an empty value
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [labels]
              properties:
                labels: {type: array, items: {type: string, description: KEY=VALUE}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Namespace'}}}
        default: {$ref: '#/components/responses/Error'}
  /placement-rules:
    post:
      operationId: setPlacementRule
      summary: Confine the names with a prefix to namespaces with labels
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [prefix, labels]
              properties:
                prefix: {type: string}
                labels: {type: array, items: {type: string, description: KEY=VALUE}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/PlacementRule'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listPlacementRules
      summary: List the rules, with the namespaces that each permits
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/PlacementRulePage'}}}
        default: {$ref: '#/components/responses/Error'}
  /placement-rules/delete:
    post:
      operationId: deletePlacementRule
      summary: Delete the rule of a prefix
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [prefix]
              properties:
                prefix: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/PlacementRule'}}}
        default: {$ref: '#/components/responses/Error'}
  /namespaces/{namespace}/top:
    get:
      operationId: listTopResources
      summary: List the busiest or the largest resources
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      - {name: by, in: query, schema: {type: string, enum: [load, size]}}
      - {name: limit, in: query, schema: {type: integer, format: int64}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/UsagePage'}}}
        default: {$ref: '#/components/responses/Error'}
  /namespaces/{namespace}/remove:
    post:
      operationId: removeNamespace
      summary: Remove an empty namespace and erase its logs
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Error'}
  /namespaces/{namespace}/declare-lost:
    post:
      operationId: declareNamespaceLost
      summary: Give up a namespace whose disks are gone, and recover what others hold
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                dryRun: {type: boolean}
                acceptDataLoss: {type: boolean}
                skipUnreadableCopies: {type: boolean}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/NamespaceLoss'}}}
        default: {$ref: '#/components/responses/Error'}
  /nodes:
    get:
      operationId: listNodes
      summary: List nodes
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/NodePage'}}}
        default: {$ref: '#/components/responses/Error'}
  /nodes/{id}/forget:
    post:
      operationId: forgetNode
      summary: Stop listing a former member's disk as unchecked
      parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Identifier'}}}
        default: {$ref: '#/components/responses/Error'}
  /nodes/{id}/remove:
    post:
      operationId: removeNode
      summary: Remove a member from its group
      parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Identifier'}}}
        default: {$ref: '#/components/responses/Error'}
  /namespaces/{namespace}/nodes:
    post:
      operationId: addStorageNode
      summary: Add a running, empty node to a namespace
      parameters:
      - {name: namespace, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [newNodeId, newAddress]
              properties:
                newNodeId: {type: string}
                newAddress: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Identifier'}}}
        default: {$ref: '#/components/responses/Error'}
  /directory:
    get:
      operationId: getDirectory
      summary: Get the state of the directory's backup in each namespace
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Directory'}}}
        default: {$ref: '#/components/responses/Error'}
  /directory/rebuild:
    post:
      operationId: rebuildDirectory
      summary: Rebuild a lost directory from the namespaces
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                dryRun: {type: boolean}
                lostNamespaces: {type: array, items: {type: string}}
                acceptDataLoss: {type: boolean}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/DirectoryRebuild'}}}
        default: {$ref: '#/components/responses/Error'}
  /directory/nodes:
    post:
      operationId: addDirectoryNode
      summary: Add a running, empty node to the directory
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [newNodeId, newAddress]
              properties:
                newNodeId: {type: string}
                newAddress: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Identifier'}}}
        default: {$ref: '#/components/responses/Error'}
  /nodes/{id}/replace:
    post:
      operationId: replaceNode
      summary: Replace a member with a running, empty node
      parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [newNodeId, newAddress]
              properties:
                newNodeId: {type: string}
                newAddress: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Identifier'}}}
        default: {$ref: '#/components/responses/Error'}
  /nodes/{id}/force-recover:
    post:
      operationId: forceNodeRecovery
      summary: Let a restarted member vote, which can lose writes
      parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [acceptDataLoss]
              properties:
                acceptDataLoss: {type: boolean}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Identifier'}}}
        default: {$ref: '#/components/responses/Error'}
  /tokens:
    post:
      operationId: createToken
      summary: Create a token
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [scope, resource]
              properties:
                scope: {$ref: '#/components/schemas/Scope'}
                resource: {type: string, description: "A name, PREFIX/* or *"}
                ttlMillis: {type: integer, format: int64}
                subject: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Token'}}}
        default: {$ref: '#/components/responses/Error'}
  /tokens/revoke:
    post:
      operationId: revokeToken
      summary: Revoke a token, given its id or its value, and every token that it issued
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                id: {type: string}
                token: {type: string}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/Identifier'}}}
        default: {$ref: '#/components/responses/Error'}
  /ssh-keys:
    post:
      operationId: addSshKey
      summary: Give a public key access; a repetition with the same access returns the key
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [publicKey, subject, scope, resource]
              properties:
                publicKey: {type: string, description: The content of a .pub file}
                subject: {type: string}
                scope: {type: string, enum: [read, write]}
                resource: {type: string, description: "A name, PREFIX/* or *"}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/SshKey'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listSshKeys
      summary: List the SSH keys that have access
      parameters:
        - {name: subject, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/SshKeyPage'}}}
        default: {$ref: '#/components/responses/Error'}
  /ssh-keys/remove:
    post:
      operationId: removeSshKey
      summary: End an SSH key's access
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key]
              properties:
                key: {type: string, description: "Its id, its fingerprint or the public key"}
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/SshKey'}}}
        default: {$ref: '#/components/responses/Error'}
  /ssh-host-key:
    get:
      operationId: getSshHostKey
      summary: Get the key that every gateway presents
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/SshHostKey'}}}
        default: {$ref: '#/components/responses/Error'}
  /routes:
    get:
      operationId: listRoutes
      summary: List the routes that the server implements
      responses:
        '200':
          description: Success
          content: {application/json: {schema: {$ref: '#/components/schemas/RoutePage'}}}
        default: {$ref: '#/components/responses/Error'}
  /metrics:
    get:
      operationId: scrapeMetrics
      summary: Get the Prometheus metrics
      x-scope: metrics
      responses:
        '200':
          description: Success
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /metrics/nodes:
    get:
      operationId: scrapeNodeMetrics
      summary: Get the Prometheus metrics of all storage nodes, directory nodes and coordinators
      x-scope: metrics
      responses:
        '200':
          description: Success
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: Get this description
      responses:
        '200':
          description: Success
          content: {application/yaml: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  responses:
    Error:
      description: The request failed
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  schemas:
    Resource:
      type: object
      required: [id, name, kind, state, namespace, epoch, recoveryEpoch, closed, readOnly, sizeBytes, moveId]
      properties:
        id: {type: string}
        name: {type: string}
        kind: {type: string, enum: [repository, volume]}
        state: {type: string, enum: [RESERVED, LIVE, PURGED]}
        namespace: {type: string}
        epoch: {type: integer, format: int64}
        recoveryEpoch:
          type: integer
          format: int64
          description: The epoch of the latest recovery by declare-lost, or 0. After a directory rebuild it may be the epoch at that time
        closed: {type: boolean}
        readOnly: {type: boolean, description: The resource is a snapshot}
        sizeBytes: {oneOf: [{type: integer, format: int64}, {type: 'null'}]}
        moveId: {oneOf: [{type: string}, {type: 'null'}]}
        copies: {type: array, items: {$ref: '#/components/schemas/Copy'}}
    CopyJob:
      type: object
      required: [id, name, kind, namespace, readOnly, state, sourceId, sourceName, sourceVersion, failureReason]
      properties:
        id: {type: string, description: The id of the new resource}
        name: {type: string}
        kind: {type: string, enum: [repository, volume]}
        namespace: {type: string}
        readOnly: {type: boolean}
        state: {type: string, enum: [COPYING, COMPLETED, ABORTED]}
        sourceId: {type: string}
        sourceName: {type: string}
        sourceVersion: {oneOf: [{type: integer, format: int64}, {type: 'null'}]}
        failureReason: {oneOf: [{type: string}, {type: 'null'}]}
    Copy:
      type: object
      required: [namespace, epoch, state, version, contentVersion, historyId, replicas]
      properties:
        namespace: {type: string}
        epoch: {type: integer, format: int64}
        state: {type: string}
        version: {type: integer, format: int64}
        contentVersion: {type: integer, format: int64}
        historyId:
          description: Changes whenever the namespace may have lost writes. Null if it does not answer, or its leader is older than 0.3.0
          oneOf: [{type: string}, {type: 'null'}]
        replicas: {type: array, items: {$ref: '#/components/schemas/Replica'}}
    Replica:
      type: object
      required: [node, path, condition, sizeBytes, detail]
      properties:
        node: {type: string}
        path: {type: string}
        condition: {$ref: '#/components/schemas/Condition'}
        sizeBytes: {type: integer, format: int64}
        detail: {type: string}
    BulkItem:
      type: object
      required: [kind, name]
      properties:
        kind: {type: string, enum: [repository, volume]}
        name: {type: string}
        sizeBytes: {type: integer, format: int64}
        namespace: {type: string}
    BulkResult:
      type: object
      required: [name, resource, error]
      properties:
        name: {type: string}
        resource: {oneOf: [{$ref: '#/components/schemas/Resource'}, {type: 'null'}]}
        error: {oneOf: [{type: string}, {type: 'null'}]}
        errorCode:
          description: The code of an Error. With UNAVAILABLE, the item may still be created
          oneOf: [{type: string}, {type: 'null'}]
    Attachment:
      type: object
      required: [nbdUri, exportName, attachment]
      properties:
        nbdUri: {type: string}
        exportName: {type: string}
        attachment: {type: integer, format: int64}
    Move:
      type: object
      required: [id, resourceId, name, kind, from, to, epoch, state, hold, cancelRequested, detail, transferredBytes,
        totalBytes, bytesPerSecond, writerLimitBytesPerSecond, pauseCount, createdAtMillis, startedAtMillis,
        firstPauseAtMillis, activatedAtMillis, switchedAtMillis, finishedAtMillis]
      properties:
        id: {type: string}
        resourceId: {type: string}
        name: {type: string}
        kind: {type: string, enum: [repository, volume]}
        from: {type: string}
        to: {type: string}
        epoch: {type: integer, format: int64}
        state: {$ref: '#/components/schemas/MoveState'}
        hold: {type: boolean}
        cancelRequested: {type: boolean}
        detail: {type: string}
        transferredBytes: {type: integer, format: int64}
        totalBytes: {type: integer, format: int64}
        bytesPerSecond: {type: integer, format: int64}
        writerLimitBytesPerSecond: {type: integer, format: int64}
        pauseCount: {type: integer, format: int64}
        createdAtMillis: {type: integer, format: int64}
        startedAtMillis: {type: integer, format: int64}
        firstPauseAtMillis: {type: integer, format: int64}
        activatedAtMillis: {type: integer, format: int64}
        switchedAtMillis: {type: integer, format: int64}
        finishedAtMillis: {type: integer, format: int64}
    Diff:
      type: object
      required: [moveId, name, namespace, fingerprint, comparedWith, replicas, refs, ranges, problems]
      properties:
        moveId: {type: string}
        name: {type: string}
        namespace: {type: string}
        fingerprint: {type: string}
        comparedWith: {type: string}
        replicas: {type: array, items: {$ref: '#/components/schemas/ReplicaDiff'}}
        refs: {type: array, items: {$ref: '#/components/schemas/RefDiff'}}
        ranges: {type: array, items: {$ref: '#/components/schemas/RangeDiff'}}
        problems: {type: array, items: {$ref: '#/components/schemas/ReplicaProblem'}}
    ReplicaDiff:
      type: object
      required: [node, condition, differenceCount, path]
      properties:
        node: {type: string}
        condition: {$ref: '#/components/schemas/Condition'}
        differenceCount: {type: integer, format: int64}
        path: {type: string}
    RefDiff:
      type: object
      required: [node, ref, actual, expected]
      properties:
        node: {type: string}
        ref: {type: string}
        actual: {oneOf: [{type: string}, {type: 'null'}]}
        expected: {oneOf: [{type: string}, {type: 'null'}]}
    RangeDiff:
      type: object
      required: [node, offset, length]
      properties:
        node: {type: string}
        offset: {type: integer, format: int64}
        length: {type: integer, format: int64}
    ReplicaProblem:
      type: object
      required: [node, detail]
      properties:
        node: {type: string}
        detail: {type: string}
    Resolution:
      type: object
      required: [moveId, name, state, saved]
      properties:
        moveId: {type: string}
        name: {type: string}
        state: {$ref: '#/components/schemas/MoveState'}
        saved: {type: array, items: {$ref: '#/components/schemas/SavedReplica'}}
    SavedReplica:
      type: object
      required: [node, savedAs]
      properties:
        node: {type: string}
        savedAs: {type: string}
    Drain:
      type: object
      required: [namespace, state, to, concurrency, maxBytesPerSecond, totalCount, remainingCount, activeCount,
        movedCount, failedCount, movedBytes, activeBytes, plannedBytes, estimatedRemainingMillis,
        startedAtMillis, finishedAtMillis, failureReason, failures, bytesPerSecond, verdict, safeToSwitchOff,
        staysInUse, summary, nextCommand, resourceCount, resourceBytes, oldCopyCount, divergedCount, oldCopyBytes,
        blockers, changeToken, planId, window, limitedBy]
      properties:
        skippedCount: {type: integer, description: 'Only from a request with names that are in other namespaces'}
        skippedNames: {type: array, maxItems: 100, items: {type: string}}
        skippedNamespaces: {type: array, items: {type: string}}
        planId: {oneOf: [{type: string}, {type: 'null'}]}
        window: {oneOf: [{type: string}, {type: 'null'}]}
        limitedBy:
          oneOf:
          - type: string
            enum: [WINDOW, PLAN, BANDWIDTH, CONCURRENCY, SOURCE, DESTINATIONS, DESTINATION_SPACE, MOVE_LATENCY, LAST_MOVES]
          - {type: 'null'}
        namespace: {type: string}
        state: {type: string, enum: [RUNNING, PAUSED, CANCELLED, COMPLETED, FAILED]}
        to: {type: array, items: {type: string}}
        concurrency: {type: integer, format: int64}
        maxBytesPerSecond: {type: integer, format: int64}
        totalCount: {type: integer, format: int64}
        remainingCount: {type: integer, format: int64}
        activeCount: {type: integer, format: int64}
        movedCount: {type: integer, format: int64}
        failedCount: {type: integer, format: int64}
        movedBytes: {type: integer, format: int64}
        activeBytes: {type: integer, format: int64}
        plannedBytes: {type: integer, format: int64}
        estimatedRemainingMillis: {oneOf: [{type: integer, format: int64}, {type: 'null'}]}
        startedAtMillis: {type: integer, format: int64}
        finishedAtMillis: {type: integer, format: int64}
        failureReason: {oneOf: [{type: string}, {type: 'null'}]}
        failures: {type: array, items: {$ref: '#/components/schemas/DrainFailure'}}
        bytesPerSecond: {type: integer, format: int64}
        verdict: {type: string, enum: [MOVING, RECLAIMING, BLOCKED, IN_USE, EMPTY]}
        safeToSwitchOff: {type: boolean}
        staysInUse: {type: boolean}
        summary: {type: string}
        nextCommand: {oneOf: [{type: string}, {type: 'null'}]}
        resourceCount: {type: integer, format: int64}
        resourceBytes: {oneOf: [{type: integer, format: int64}, {type: 'null'}]}
        oldCopyCount: {type: integer, format: int64}
        divergedCount: {type: integer, format: int64}
        oldCopyBytes: {oneOf: [{type: integer, format: int64}, {type: 'null'}]}
        blockers: {type: array, items: {$ref: '#/components/schemas/Blocker'}}
        changeToken: {oneOf: [{type: string}, {type: 'null'}]}
    PlanStatus:
      type: object
      required: [state, totalCount, remainingCount, movedCount, failedCount, movedBytes, plannedBytes, bytesPerSecond,
        safeToSwitchOff, emptyNodes, emptyHosts, drains]
      properties:
        state: {type: string, enum: [RUNNING, PAUSED, CANCELLED, COMPLETED, FAILED]}
        totalCount: {type: integer, format: int64}
        remainingCount: {type: integer, format: int64}
        movedCount: {type: integer, format: int64}
        failedCount: {type: integer, format: int64}
        movedBytes: {type: integer, format: int64}
        plannedBytes: {type: integer, format: int64}
        bytesPerSecond: {type: integer, format: int64}
        safeToSwitchOff: {type: boolean}
        skippedCount: {type: integer, description: 'Only from a request with names that are in other namespaces'}
        skippedNames: {type: array, maxItems: 100, items: {type: string}}
        skippedNamespaces: {type: array, items: {type: string}}
        emptyNodes: {type: array, items: {type: string}}
        uncheckedNodes: {type: array, items: {type: string}}
        estimatedRemainingMillis: {oneOf: [{type: integer, format: int64}, {type: 'null'}]}
        emptyHosts: {type: array, items: {type: string}}
        drains: {type: array, items: {$ref: '#/components/schemas/Drain'}}
    DrainChange:
      type: object
      required: [changed]
      properties:
        changed: {type: boolean}
    Blocker:
      type: object
      required: [kind, reason, command, count, names]
      properties:
        kind:
          type: string
          enum: [NAMESPACE_LOST, REMOVAL_UNFINISHED, NO_MAJORITY, NO_COORDINATOR, MEMBER_DOWN, REPLICA_SHORTAGE,
            NO_DESTINATION, MOVE_HELD, MOVE_NOT_CONVERGING, DRAIN_PAUSED, DRAIN_FAILED, DIVERGED, KEPT_BY_SWEEP,
            UNEXPLAINED_DATA, NO_EVIDENCE, WINDOW_CLOSED, QUEUED_IN_PLAN, SWEEP_PENDING, RETENTION]
        reason: {type: string}
        command: {oneOf: [{type: string}, {type: 'null'}]}
        count: {type: integer, format: int64}
        names: {type: array, items: {type: string}}
    DrainFailure:
      type: object
      required: [name, reason, attemptCount, permanent]
      properties:
        name: {type: string}
        reason: {type: string}
        attemptCount: {type: integer, format: int64}
        permanent: {type: boolean}
    DrainPlan:
      type: object
      required: [namespace, resourceCount, totalBytes, estimatedMillis, fits, detail, sources, destinations]
      properties:
        namespace: {type: string}
        resourceCount: {type: integer, format: int64}
        totalBytes: {type: integer, format: int64}
        estimatedMillis: {type: integer, format: int64}
        fits: {type: boolean}
        detail: {type: string}
        skippedCount: {type: integer, description: 'Only from a request with names that are in other namespaces'}
        skippedNames: {type: array, maxItems: 100, items: {type: string}}
        skippedNamespaces: {type: array, items: {type: string}}
        sources: {type: array, items: {$ref: '#/components/schemas/Source'}}
        destinations: {type: array, items: {$ref: '#/components/schemas/Destination'}}
    Source:
      type: object
      required: [namespace, resourceCount, bytes]
      properties:
        namespace: {type: string}
        resourceCount: {type: integer, format: int64}
        bytes: {type: integer, format: int64}
    SelectedResource:
      type: object
      required: [name, sizeBytes]
      properties:
        name: {type: string}
        sizeBytes: {type: integer, format: int64}
    Destination:
      type: object
      required: [namespace, resourceCount, bytes, freeBytes, reservedBytes]
      properties:
        reservedBytes: {type: integer, format: int64}
        namespace: {type: string}
        resourceCount: {type: integer, format: int64}
        bytes: {type: integer, format: int64}
        freeBytes: {type: integer, format: int64}
    Rebalance:
      type: object
      required: [targetBytes, plan, resources, drain]
      properties:
        resources: {type: array, items: {$ref: '#/components/schemas/SelectedResource'}}
        targetBytes: {type: integer, format: int64}
        plan: {$ref: '#/components/schemas/DrainPlan'}
        drain: {oneOf: [{$ref: '#/components/schemas/Drain'}, {type: 'null'}]}
    Sweep:
      type: object
      required: [dryRun, startedAtMillis, finishedAtMillis, reclaimedCount, keptCount, divergedCount,
        releasedNameCount, unexplainedCount, savedCount, directoryCount, reclaimed, kept, unexplained, saved, errors]
      properties:
        dryRun: {type: boolean}
        startedAtMillis: {type: integer, format: int64}
        finishedAtMillis: {type: integer, format: int64}
        reclaimedCount: {type: integer, format: int64}
        keptCount: {type: integer, format: int64}
        divergedCount: {type: integer, format: int64}
        releasedNameCount: {type: integer, format: int64}
        unexplainedCount: {type: integer, format: int64}
        savedCount: {type: integer, format: int64}
        directoryCount: {type: integer, format: int64}
        reclaimed: {type: array, items: {$ref: '#/components/schemas/SweptCopy'}}
        kept: {type: array, items: {$ref: '#/components/schemas/SweptCopy'}}
        unexplained: {type: array, items: {$ref: '#/components/schemas/UnexplainedPath'}}
        saved: {type: array, items: {$ref: '#/components/schemas/UnexplainedPath'}}
        errors: {type: array, items: {type: string}}
        placementViolations: {type: array, maxItems: 10000, items: {$ref: '#/components/schemas/PlacementViolation'}}
        uncheckedDisks:
          type: array
          items:
            type: object
            required: [node, address, namespace]
            properties: {node: {type: string}, address: {type: string}, namespace: {type: string}}
        zoneViolations: {type: array, items: {$ref: '#/components/schemas/ZoneViolation'}}
        underReplicated:
          description: Only in an audit
          type: array
          items: {$ref: '#/components/schemas/UnderReplicatedGroup'}
    UnderReplicatedGroup:
      type: object
      required: [role, namespace, replicaCount, configuredReplicaCount]
      properties:
        role: {type: string}
        namespace: {oneOf: [{type: string}, {type: 'null'}]}
        replicaCount: {type: integer}
        configuredReplicaCount: {type: integer}
    SweptCopy:
      type: object
      required: [name, resourceId, namespace, epoch, state, reason]
      properties:
        name: {type: string}
        resourceId: {type: string}
        namespace: {type: string}
        epoch: {type: integer, format: int64}
        state: {type: string}
        reason: {type: string}
    Purge:
      type: object
      required: [id, name, nameReleased, remainingCopies]
      properties:
        id: {type: string}
        name: {type: string}
        nameReleased: {type: boolean}
        remainingCopies: {type: array, items: {$ref: '#/components/schemas/RemainingCopy'}}
    Repack:
      type: object
      required: [id, name, version, oldSizeBytes, newSizeBytes, keptObjectsForPush, unreferencedLfsObjectCount, unreferencedLfsObjects]
      properties:
        id: {type: string}
        name: {type: string}
        version: {type: integer, format: int64}
        oldSizeBytes: {type: integer, format: int64}
        newSizeBytes: {type: integer, format: int64}
        keptObjectsForPush: {type: boolean, description: The prune has kept objects that a push in flight may need}
        unreferencedLfsObjectCount: {type: integer, format: int64, description: 'After a prune, the LFS objects that no pointer names'}
        unreferencedLfsObjects: {type: array, description: Up to 100 of them, items: {$ref: '#/components/schemas/LfsObject'}}
    LfsObject:
      type: object
      required: [oid, sizeBytes]
      properties:
        oid: {type: string}
        sizeBytes: {type: integer, format: int64}
    RepackStatus:
      type: object
      required: [complete, pendingReplicas, remainingCopies]
      properties:
        complete: {type: boolean}
        pendingReplicas: {type: array, items: {type: string}}
        remainingCopies: {type: array, items: {$ref: '#/components/schemas/RemainingCopy'}}
    RemainingCopy:
      type: object
      required: [namespace, epoch, state, detail]
      properties:
        namespace: {type: string}
        epoch: {type: integer, format: int64}
        state: {type: string, description: 'That of a copy, SAVED for files that a repair set aside, or UNKNOWN'}
        detail: {type: string}
    UnexplainedPath:
      type: object
      required: [node, path, detail]
      properties:
        node: {type: string}
        path: {type: string}
        detail: {type: string}
    Event:
      type: object
      required: [sequence, occurredAtMillis, actor, action, subject, detail]
      properties:
        sequence: {type: integer, format: int64}
        occurredAtMillis: {type: integer, format: int64}
        actor: {type: string}
        action: {type: string}
        subject: {type: string}
        detail: {type: string}
    Namespace:
      type: object
      required: [name, state, open, available, resourceCount, copyCount, freeBytes, capacityBytes,
        writesPerSecond, members]
      properties:
        name: {type: string}
        state: {type: string, enum: [OPEN, CLOSED, REMOVING, LOST]}
        open: {type: boolean}
        available: {type: boolean}
        replicaCount: {type: integer}
        configuredReplicaCount: {type: integer}
        resourceCount: {type: integer, format: int64}
        copyCount: {type: integer, format: int64}
        freeBytes: {type: integer, format: int64}
        capacityBytes: {type: integer, format: int64}
        writesPerSecond: {type: number}
        replacement:
          oneOf:
          - {type: object, required: [node, spare], properties: {node: {type: string}, spare: {type: string}}}
          - {type: 'null'}
        uncheckedNodes: {type: array, items: {type: string}}
        labels: {type: object, additionalProperties: {type: string}}
        violations: {type: array, maxItems: 100, description: Only after a change, items: {$ref: '#/components/schemas/PlacementViolation'}}
        members: {type: array, items: {$ref: '#/components/schemas/Node'}}
    UsagePage:
      type: object
      required: [items, nextCursor]
      properties:
        items:
          type: array
          items:
            type: object
            required: [name, sizeBytes, requestsPerSecond]
            properties: {name: {type: string}, sizeBytes: {type: integer, format: int64}, requestsPerSecond: {type: number}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    PlacementRule:
      type: object
      required: [prefix]
      properties:
        prefix: {type: string}
        labels: {type: object, additionalProperties: {type: string}}
        namespaces: {type: array, items: {type: string}}
        violations: {type: array, maxItems: 100, description: Only after a change, items: {$ref: '#/components/schemas/PlacementViolation'}}
    PlacementRulePage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/PlacementRule'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    PlacementViolation:
      type: object
      required: [name, namespace, role, prefix]
      properties:
        name: {type: string}
        namespace: {type: string}
        role: {type: string, enum: [CURRENT, STAGING, OLD, ABORTED, DIVERGED, PURGED]}
        prefix: {type: string}
    ZoneViolation:
      type: object
      required: [namespace, detail]
      properties:
        namespace: {type: string}
        detail: {type: string}
    Directory:
      type: object
      required: [rebuildable, featureLevel, epochFloor, namespaces]
      properties:
        rebuildable: {type: boolean}
        featureLevel: {type: integer}
        epochFloor: {type: integer, format: int64}
        namespaces: {type: array, items: {$ref: '#/components/schemas/NamespaceBackup'}}
    NamespaceBackup:
      type: object
      required: [name, featureLevel, unnamedCopyCount, backupCurrent]
      properties:
        name: {type: string}
        featureLevel: {oneOf: [{type: integer}, {type: 'null'}]}
        unnamedCopyCount: {oneOf: [{type: integer, format: int64}, {type: 'null'}]}
        backupCurrent: {type: boolean}
    DirectoryRebuild:
      type: object
      required: [dryRun, namespaces, closedNamespaces, pausedDrains, resourceCount, closedCount, unnamedCount,
        unavailableCount, unfinishedMoveCount, heldMoveCount, leftoverCopyCount, divergedCopyCount, revocationCount,
        epochFloor]
      properties:
        dryRun: {type: boolean}
        namespaces: {type: array, items: {type: string}}
        closedNamespaces: {type: array, items: {type: string}}
        pausedDrains: {type: array, items: {type: string}}
        resourceCount: {type: integer, format: int64}
        closedCount: {type: integer, format: int64}
        unnamedCount: {type: integer, format: int64}
        unavailableCount: {type: integer, format: int64}
        unfinishedMoveCount: {type: integer, format: int64}
        heldMoveCount: {type: integer, format: int64}
        leftoverCopyCount: {type: integer, format: int64}
        divergedCopyCount: {type: integer, format: int64}
        revocationCount: {type: integer, format: int64}
        epochFloor: {type: integer, format: int64}
    NamespaceLoss:
      type: object
      required: [namespace, dryRun, lostCount, recoveredCount, intactCount, pendingCount, resources]
      properties:
        namespace: {type: string}
        dryRun: {type: boolean}
        lostCount: {type: integer, format: int64}
        recoveredCount: {type: integer, format: int64}
        intactCount: {type: integer, format: int64}
        pendingCount: {type: integer, format: int64}
        resources: {type: array, items: {$ref: '#/components/schemas/ResourceLoss'}}
    ResourceLoss:
      type: object
      required: [name, kind, outcome, copiedAtMillis, ageMillis, detail]
      properties:
        name: {type: string}
        kind: {type: string}
        outcome: {type: string, enum: [PENDING, LOST, RECOVERED, INTACT]}
        copiedAtMillis: {oneOf: [{type: integer, format: int64}, {type: 'null'}]}
        ageMillis: {oneOf: [{type: integer, format: int64}, {type: 'null'}]}
        detail: {type: string}
    Policy:
      type: object
      required: [id, name, protectedRefs, hiddenRefs, maxBlobBytes, readOnly]
      properties:
        id: {type: string}
        name: {type: string}
        protectedRefs: {type: array, items: {type: string}}
        hiddenRefs: {type: array, items: {type: string}}
        maxBlobBytes: {oneOf: [{type: integer, format: int64}, {type: 'null'}]}
        readOnly: {type: boolean}
    ReflogPage:
      type: object
      required: [id, items, nextCursor]
      properties:
        id: {type: string}
        items: {type: array, items: {$ref: '#/components/schemas/ReflogEntry'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    ReflogEntry:
      type: object
      required: [version, timeMillis, subject, ref, oldId, newId, position, origin, refBase64]
      properties:
        version: {type: integer, format: int64}
        timeMillis: {type: integer, format: int64}
        subject: {type: string}
        ref: {type: string}
        oldId: {type: string}
        newId: {type: string}
        position: {type: integer, format: int64, description: The number of earlier entries}
        origin: {type: string, enum: [CLIENT, IMPORT, RESTORE]}
        refBase64: {oneOf: [{type: string}, {type: 'null'}], description: Set if the name is not UTF-8}
    FeedPage:
      type: object
      required: [items, cursor, hasMore, nextPageCursor, resyncReason, unavailableNamespaces]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Change'}}
        cursor: {type: string}
        hasMore: {type: boolean}
        nextPageCursor: {oneOf: [{type: string}, {type: 'null'}]}
        resyncReason: {oneOf: [{type: string}, {type: 'null'}]}
        unavailableNamespaces: {type: array, items: {$ref: '#/components/schemas/UnavailableNamespace'}}
    Change:
      type: object
      required: [id, name, type]
      properties:
        id: {type: string}
        name: {type: string}
        type: {type: string, enum: [UPDATED, DELETED, ROUTED]}
    UnavailableNamespace:
      type: object
      required: [namespace, reason]
      properties:
        namespace: {type: string}
        reason: {type: string}
    Node:
      type: object
      required: [id, role, namespace, address, leader, ready, repairBacklog, version, featureLevel]
      properties:
        id: {type: string}
        role: {type: string}
        namespace: {oneOf: [{type: string}, {type: 'null'}]}
        address: {type: string}
        leader: {type: boolean}
        ready: {type: boolean}
        repairBacklog: {type: integer, format: int64}
        version: {oneOf: [{type: string}, {type: 'null'}]}
        featureLevel: {oneOf: [{type: integer}, {type: 'null'}]}
    SshKey:
      type: object
      required: [id, fingerprint, subject, scope, resource, type, comment, addedAtMillis]
      properties:
        id: {type: string}
        fingerprint: {type: string}
        subject: {type: string}
        scope: {type: string, enum: [read, write]}
        resource: {type: string, description: As it was named when the key was added}
        type: {type: string}
        comment: {type: string}
        addedAtMillis: {type: integer, format: int64}
    SshKeyPage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/SshKey'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    SshHostKey:
      type: object
      required: [publicKey, fingerprint]
      properties:
        publicKey: {type: string}
        fingerprint: {type: string}
    Token:
      type: object
      required: [token, id, scope, resource, expiresAtMillis, subject]
      properties:
        token: {type: string}
        id: {type: string}
        scope: {$ref: '#/components/schemas/Scope'}
        resource: {type: string}
        expiresAtMillis: {type: integer, format: int64}
        subject: {oneOf: [{type: string}, {type: 'null'}]}
    Route:
      type: object
      required: [method, path, fields, scope, perResource]
      properties:
        method: {type: string}
        path: {type: string}
        fields: {type: array, items: {type: string}}
        scope: {$ref: '#/components/schemas/Scope'}
        perResource: {type: boolean}
    Identifier:
      type: object
      required: [id]
      properties:
        id: {type: string}
    Empty:
      type: object
    Error:
      type: object
      required: [error]
      properties:
        error: {$ref: '#/components/schemas/ErrorDetail'}
    ErrorDetail:
      type: object
      required: [code, message]
      properties:
        code: {type: string, enum: [INVALID_ARGUMENT, UNAUTHENTICATED, PERMISSION_DENIED, NOT_FOUND, METHOD_NOT_ALLOWED,
            REFUSED, TOO_LARGE, UNSUPPORTED_MEDIA_TYPE, INTERNAL, UNAVAILABLE]}
        message: {type: string}
    MoveState: {type: string, enum: [QUEUED, COPYING, HELD, CUTOVER, SWITCHED, COMPLETED, ABORTED, DIVERGED]}
    Condition: {type: string, enum: [INTACT, MODIFIED, MISSING, UNREACHABLE]}
    Scope: {type: string, enum: [metrics, read, write, admin]}
    ResourcePage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Resource'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    BulkResultPage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/BulkResult'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    MovePage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Move'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    DrainPage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Drain'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    DrainFailurePage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/DrainFailure'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    SweepPage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Sweep'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    EventPage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Event'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    NamespacePage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Namespace'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    NodePage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Node'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
    RoutePage:
      type: object
      required: [items, nextCursor]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Route'}}
        nextCursor: {oneOf: [{type: string}, {type: 'null'}]}
