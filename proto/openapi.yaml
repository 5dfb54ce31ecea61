openapi: 3.1.0
info: {}
paths:
  /driftdesk.v1.DriftdeskService/AssignDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: AssignDesktop
      description: Gives a desktop to a user, whose live tokens then open it. Those of the user before no longer do.
      operationId: driftdesk.v1.DriftdeskService.AssignDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.AssignDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.AssignDesktopResponse'
  /driftdesk.v1.DriftdeskService/Book:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: Book
      description: Says where a desktop's user will work on some dates, or takes that back. It makes all the changes or none. GetDesktop and ListDesktops list them.
      operationId: driftdesk.v1.DriftdeskService.Book
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.BookRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.BookResponse'
  /driftdesk.v1.DriftdeskService/CancelMove:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: CancelMove
      description: Returns the move as it ended, which is ARRIVED if the call came too late.
      operationId: driftdesk.v1.DriftdeskService.CancelMove
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.CancelMoveRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.CancelMoveResponse'
  /driftdesk.v1.DriftdeskService/ChooseCopy:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ChooseCopy
      description: Says which copy goes on, of a desktop that restores have left at two sites. The other's disk is set aside.
      operationId: driftdesk.v1.DriftdeskService.ChooseCopy
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ChooseCopyRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ChooseCopyResponse'
  /driftdesk.v1.DriftdeskService/CloneSnapshot:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: CloneSnapshot
      description: Creates a desktop from a snapshot, at a site that keeps that.
      operationId: driftdesk.v1.DriftdeskService.CloneSnapshot
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.CloneSnapshotRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.CloneSnapshotResponse'
  /driftdesk.v1.DriftdeskService/ConfirmRestore:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ConfirmRestore
      description: Says whether a site that has suspended its tokens was restored, which ends them, or was not, which lets them work again.
      operationId: driftdesk.v1.DriftdeskService.ConfirmRestore
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ConfirmRestoreRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ConfirmRestoreResponse'
  /driftdesk.v1.DriftdeskService/CopyCheckpoint:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: CopyCheckpoint
      description: Makes a private image of a checkpoint, which stays as it is. The caller creates the copy on that image, and then removes the image's name.
      operationId: driftdesk.v1.DriftdeskService.CopyCheckpoint
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.CopyCheckpointRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.CopyCheckpointResponse'
  /driftdesk.v1.DriftdeskService/CreateDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: CreateDesktop
      description: Creates a desktop and boots it.
      operationId: driftdesk.v1.DriftdeskService.CreateDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.CreateDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.CreateDesktopResponse'
  /driftdesk.v1.DriftdeskService/DeclareLost:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: DeclareLost
      description: Locks a node or a whole site out for good, and settles what waited for it.
      operationId: driftdesk.v1.DriftdeskService.DeclareLost
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.DeclareLostRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.DeclareLostResponse'
  /driftdesk.v1.DriftdeskService/DeleteDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: DeleteDesktop
      description: Stops a desktop, ends its tokens and erases its standbys. Its disk and its name are kept for a time, and other calls answer NOT_FOUND.
      operationId: driftdesk.v1.DriftdeskService.DeleteDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.DeleteDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.DeleteDesktopResponse'
  /driftdesk.v1.DriftdeskService/DeleteSnapshot:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: DeleteSnapshot
      description: A user may delete only those that they took.
      operationId: driftdesk.v1.DriftdeskService.DeleteSnapshot
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.DeleteSnapshotRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.DeleteSnapshotResponse'
  /driftdesk.v1.DriftdeskService/EndDrain:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: EndDrain
      description: Takes a drain back, and cancels its moves.
      operationId: driftdesk.v1.DriftdeskService.EndDrain
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.EndDrainRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.EndDrainResponse'
  /driftdesk.v1.DriftdeskService/EraseDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: EraseDesktop
      description: Frees a deleted desktop's name, and has every copy erased. It refuses a desktop that has not been deleted.
      operationId: driftdesk.v1.DriftdeskService.EraseDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.EraseDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.EraseDesktopResponse'
  /driftdesk.v1.DriftdeskService/ExpectReboot:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ExpectReboot
      description: Tells of a restart that something else will make, so that no memory is copied ahead only to be discarded.
      operationId: driftdesk.v1.DriftdeskService.ExpectReboot
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ExpectRebootRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ExpectRebootResponse'
  /driftdesk.v1.DriftdeskService/ExpelNode:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ExpelNode
      description: |-
        Takes a node out of the roster for good. Every node locks it out on hearing of that, its site's ledger counts it
         as lost, and its daemon exits. It moves no desktop first. It needs a signer other than that node.
      operationId: driftdesk.v1.DriftdeskService.ExpelNode
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ExpelNodeRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ExpelNodeResponse'
  /driftdesk.v1.DriftdeskService/ExportDisk: {}
  /driftdesk.v1.DriftdeskService/FindImage:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: FindImage
      description: 'One site''s part in the three calls above: what a name means there, and a change to that.'
      operationId: driftdesk.v1.DriftdeskService.FindImage
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.FindImageRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.FindImageResponse'
  /driftdesk.v1.DriftdeskService/ForecastMove:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ForecastMove
      description: Says what a move would cost, or why it would be refused, and changes nothing. It watches the desktop for a few seconds.
      operationId: driftdesk.v1.DriftdeskService.ForecastMove
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ForecastMoveRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ForecastMoveResponse'
  /driftdesk.v1.DriftdeskService/GetDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: GetDesktop
      operationId: driftdesk.v1.DriftdeskService.GetDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.GetDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.GetDesktopResponse'
  /driftdesk.v1.DriftdeskService/GetFullHash:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: GetFullHash
      description: Asks the node that a move left how far it is with its full hash of the paused memory. It waits a moment for one that is under way.
      operationId: driftdesk.v1.DriftdeskService.GetFullHash
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.GetFullHashRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.GetFullHashResponse'
  /driftdesk.v1.DriftdeskService/GetImageSkew:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: GetImageSkew
      description: Says which nodes lack which layers, of every image that a site names or a desktop uses.
      operationId: driftdesk.v1.DriftdeskService.GetImageSkew
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.GetImageSkewRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.GetImageSkewResponse'
  /driftdesk.v1.DriftdeskService/GetRevision:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: GetRevision
      description: Returns the revision for an order that is not for an existing desktop.
      operationId: driftdesk.v1.DriftdeskService.GetRevision
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.GetRevisionRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.GetRevisionResponse'
  /driftdesk.v1.DriftdeskService/HoldName: {}
  /driftdesk.v1.DriftdeskService/ImportImage: {}
  /driftdesk.v1.DriftdeskService/InspectImage:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: InspectImage
      description: Says what the disk that some layers make begins with. The node fetches any that it lacks.
      operationId: driftdesk.v1.DriftdeskService.InspectImage
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.InspectImageRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.InspectImageResponse'
  /driftdesk.v1.DriftdeskService/InviteNode:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: InviteNode
      description: 'Makes a token with which one machine can join, under the given name. It needs a signer: a node that holds the cluster''s key.'
      operationId: driftdesk.v1.DriftdeskService.InviteNode
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.InviteNodeRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.InviteNodeResponse'
  /driftdesk.v1.DriftdeskService/IssueCredential:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: IssueCredential
      description: Makes an operator's token. It needs a signer.
      operationId: driftdesk.v1.DriftdeskService.IssueCredential
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.IssueCredentialRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.IssueCredentialResponse'
  /driftdesk.v1.DriftdeskService/IssueToken:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: IssueToken
      description: Lets a token open a user's desktops. The caller makes the token, and sends only its ID.
      operationId: driftdesk.v1.DriftdeskService.IssueToken
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.IssueTokenRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.IssueTokenResponse'
  /driftdesk.v1.DriftdeskService/JoinCluster:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: JoinCluster
      description: Adds a node. Its bearer token is one from InviteNode, and only the signer that made that takes it.
      operationId: driftdesk.v1.DriftdeskService.JoinCluster
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.JoinClusterRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.JoinClusterResponse'
  /driftdesk.v1.DriftdeskService/ListCheckpoints:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListCheckpoints
      description: Does one node's.
      operationId: driftdesk.v1.DriftdeskService.ListCheckpoints
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListCheckpointsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListCheckpointsResponse'
  /driftdesk.v1.DriftdeskService/ListCredentials:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListCredentials
      operationId: driftdesk.v1.DriftdeskService.ListCredentials
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListCredentialsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListCredentialsResponse'
  /driftdesk.v1.DriftdeskService/ListDeleted:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListDeleted
      description: Lists the desktops that can be restored, and the copies that wait to be erased.
      operationId: driftdesk.v1.DriftdeskService.ListDeleted
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListDeletedRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListDeletedResponse'
  /driftdesk.v1.DriftdeskService/ListDesktops:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListDesktops
      operationId: driftdesk.v1.DriftdeskService.ListDesktops
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListDesktopsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListDesktopsResponse'
  /driftdesk.v1.DriftdeskService/ListDrains:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListDrains
      description: Describes the drains that stand, and what each waits for.
      operationId: driftdesk.v1.DriftdeskService.ListDrains
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListDrainsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListDrainsResponse'
  /driftdesk.v1.DriftdeskService/ListEvents:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListEvents
      description: Lists the latest events that match, oldest first. A node that has no quorum answers with what it has.
      operationId: driftdesk.v1.DriftdeskService.ListEvents
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListEventsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListEventsResponse'
  /driftdesk.v1.DriftdeskService/ListGateways:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListGateways
      description: Lists the gateways through which a desktop's services can be reached.
      operationId: driftdesk.v1.DriftdeskService.ListGateways
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListGatewaysRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListGatewaysResponse'
  /driftdesk.v1.DriftdeskService/ListHoldings:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListHoldings
      description: Says what the node that takes the call has that no ledger lists. A site's drain asks every node.
      operationId: driftdesk.v1.DriftdeskService.ListHoldings
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListHoldingsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListHoldingsResponse'
  /driftdesk.v1.DriftdeskService/ListImages:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListImages
      operationId: driftdesk.v1.DriftdeskService.ListImages
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListImagesRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListImagesResponse'
  /driftdesk.v1.DriftdeskService/ListLayers:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListLayers
      description: Does one site's part of GetImageSkew, or one node's.
      operationId: driftdesk.v1.DriftdeskService.ListLayers
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListLayersRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListLayersResponse'
  /driftdesk.v1.DriftdeskService/ListLostDesktops:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListLostDesktops
      description: Lists the desktops of lost sites, each with the checkpoints that it could be recovered from.
      operationId: driftdesk.v1.DriftdeskService.ListLostDesktops
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListLostDesktopsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListLostDesktopsResponse'
  /driftdesk.v1.DriftdeskService/ListMembers:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListMembers
      description: Lists the cluster's nodes, as this node's roster has them.
      operationId: driftdesk.v1.DriftdeskService.ListMembers
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListMembersRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListMembersResponse'
  /driftdesk.v1.DriftdeskService/ListMoves:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListMoves
      description: Lists moves that match, of all that sites' histories still hold and all in flight.
      operationId: driftdesk.v1.DriftdeskService.ListMoves
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListMovesRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListMovesResponse'
  /driftdesk.v1.DriftdeskService/ListOwnDesktops:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListOwnDesktops
      description: Lists the desktops that a user's token opens, or fails with PERMISSION_DENIED if there are none, or FAILED_PRECONDITION if they may be at a lost site.
      operationId: driftdesk.v1.DriftdeskService.ListOwnDesktops
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListOwnDesktopsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListOwnDesktopsResponse'
  /driftdesk.v1.DriftdeskService/ListSettings:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListSettings
      description: Returns the settings that each site goes by, and where they come from.
      operationId: driftdesk.v1.DriftdeskService.ListSettings
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListSettingsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListSettingsResponse'
  /driftdesk.v1.DriftdeskService/ListSightings:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListSightings
      description: Does one site's part in listing a lost site's desktops.
      operationId: driftdesk.v1.DriftdeskService.ListSightings
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListSightingsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListSightingsResponse'
  /driftdesk.v1.DriftdeskService/ListSnapshots:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListSnapshots
      description: |-
        Lists a desktop's snapshots, newest first. For an operator it needs no host, and so works after the desktop's site is lost.
         A user's token will do for this and the next three, and reaches only the snapshots from when the desktop was that user's.
      operationId: driftdesk.v1.DriftdeskService.ListSnapshots
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListSnapshotsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListSnapshotsResponse'
  /driftdesk.v1.DriftdeskService/ListStandbys:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListStandbys
      description: Says which other sites hold a copy of a desktop, and how far behind each is.
      operationId: driftdesk.v1.DriftdeskService.ListStandbys
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListStandbysRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListStandbysResponse'
  /driftdesk.v1.DriftdeskService/ListTokens:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ListTokens
      operationId: driftdesk.v1.DriftdeskService.ListTokens
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ListTokensRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ListTokensResponse'
  /driftdesk.v1.DriftdeskService/MeasureRush:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: MeasureRush
      description: Returns what a forecast of the rush starts from.
      operationId: driftdesk.v1.DriftdeskService.MeasureRush
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.MeasureRushRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.MeasureRushResponse'
  /driftdesk.v1.DriftdeskService/ObserveSite:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ObserveSite
      description: Describes one site's nodes, its uplink's load and its latest moves.
      operationId: driftdesk.v1.DriftdeskService.ObserveSite
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ObserveSiteRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ObserveSiteResponse'
  /driftdesk.v1.DriftdeskService/OpenDisk: {}
  /driftdesk.v1.DriftdeskService/PauseMoves:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: PauseMoves
      description: Stops moves and copying ahead, or lets them go on. Sites that do not answer are told as soon as they can be.
      operationId: driftdesk.v1.DriftdeskService.PauseMoves
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.PauseMovesRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.PauseMovesResponse'
  /driftdesk.v1.DriftdeskService/PinDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: PinDesktop
      description: Keeps a desktop's user from moving it, or lets them again.
      operationId: driftdesk.v1.DriftdeskService.PinDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.PinDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.PinDesktopResponse'
  /driftdesk.v1.DriftdeskService/PlanCopy:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: PlanCopy
      description: Finds the checkpoints from which a desktop of a silent or lost site could be copied, and refuses a copy that could not be made now.
      operationId: driftdesk.v1.DriftdeskService.PlanCopy
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.PlanCopyRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.PlanCopyResponse'
  /driftdesk.v1.DriftdeskService/PrepareMove:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: PrepareMove
      description: Hints that a desktop will soon be asked to move to a site, so that idle link time copies it there.
      operationId: driftdesk.v1.DriftdeskService.PrepareMove
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.PrepareMoveRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.PrepareMoveResponse'
  /driftdesk.v1.DriftdeskService/PushImage:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: PushImage
      description: Names an image at other sites, whose nodes then fetch its layers in idle link time.
      operationId: driftdesk.v1.DriftdeskService.PushImage
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.PushImageRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.PushImageResponse'
  /driftdesk.v1.DriftdeskService/ReaddressNode:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ReaddressNode
      description: Changes where a node is reached. It needs a signer.
      operationId: driftdesk.v1.DriftdeskService.ReaddressNode
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ReaddressNodeRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ReaddressNodeResponse'
  /driftdesk.v1.DriftdeskService/RebalanceSite:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RebalanceSite
      description: Begins to spread a site's running desktops evenly over its nodes. Status shows when that has ended.
      operationId: driftdesk.v1.DriftdeskService.RebalanceSite
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RebalanceSiteRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RebalanceSiteResponse'
  /driftdesk.v1.DriftdeskService/RecordImage:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RecordImage
      operationId: driftdesk.v1.DriftdeskService.RecordImage
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RecordImageRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RecordImageResponse'
  /driftdesk.v1.DriftdeskService/RecordPause:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RecordPause
      description: Does one site's part of PauseMoves.
      operationId: driftdesk.v1.DriftdeskService.RecordPause
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RecordPauseRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RecordPauseResponse'
  /driftdesk.v1.DriftdeskService/RecordRevocation:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RecordRevocation
      description: Does one site's part of RevokeTokens.
      operationId: driftdesk.v1.DriftdeskService.RecordRevocation
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RecordRevocationRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RecordRevocationResponse'
  /driftdesk.v1.DriftdeskService/RecordSightings:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RecordSightings
      description: Tells one site what the others know of desktops whose standbys it holds.
      operationId: driftdesk.v1.DriftdeskService.RecordSightings
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RecordSightingsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RecordSightingsResponse'
  /driftdesk.v1.DriftdeskService/RecoverDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RecoverDesktop
      description: Boots a lost desktop from a checkpoint, in a new epoch. Its memory is lost, and so is all that it wrote after the checkpoint.
      operationId: driftdesk.v1.DriftdeskService.RecoverDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RecoverDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RecoverDesktopResponse'
  /driftdesk.v1.DriftdeskService/RecoverSite:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RecoverSite
      description: Lets this node's site go on without the nodes that it is waiting for.
      operationId: driftdesk.v1.DriftdeskService.RecoverSite
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RecoverSiteRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RecoverSiteResponse'
  /driftdesk.v1.DriftdeskService/RemoveImage:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RemoveImage
      description: Takes an image's name away. Its layers are collected once nothing needs them.
      operationId: driftdesk.v1.DriftdeskService.RemoveImage
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RemoveImageRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RemoveImageResponse'
  /driftdesk.v1.DriftdeskService/ReportRush:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: ReportRush
      description: Sums up the moves that were requested in a span of time, and what each uplink carried in it.
      operationId: driftdesk.v1.DriftdeskService.ReportRush
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ReportRushRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ReportRushResponse'
  /driftdesk.v1.DriftdeskService/RequestMove:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RequestMove
      description: |-
        Returns once the request is durable. It supersedes the desktop's move in flight.
         A user who asks for the site that their move in flight leads to is answered with that move.
         A user who asks too often gets RESOURCE_EXHAUSTED, with the time to wait as a Duration among its details.
      operationId: driftdesk.v1.DriftdeskService.RequestMove
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RequestMoveRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RequestMoveResponse'
  /driftdesk.v1.DriftdeskService/RestartDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RestartDesktop
      description: Cuts a desktop's power and boots it again, and so loses its memory. It is refused for one that an operator has stopped. A user's token will do.
      operationId: driftdesk.v1.DriftdeskService.RestartDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RestartDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RestartDesktopResponse'
  /driftdesk.v1.DriftdeskService/RestoreDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RestoreDesktop
      description: Brings a deleted desktop back, stopped. The tokens of its user's other desktops open it. If that name has a new user by now, it is nobody's.
      operationId: driftdesk.v1.DriftdeskService.RestoreDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RestoreDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RestoreDesktopResponse'
  /driftdesk.v1.DriftdeskService/RevokeCredentials:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RevokeCredentials
      description: Ends one of an operator's tokens, or all. It needs a signer.
      operationId: driftdesk.v1.DriftdeskService.RevokeCredentials
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RevokeCredentialsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RevokeCredentialsResponse'
  /driftdesk.v1.DriftdeskService/RevokeTokens:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RevokeTokens
      description: Ends one of a user's tokens, or all. Sites that do not answer are told as soon as they can be.
      operationId: driftdesk.v1.DriftdeskService.RevokeTokens
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RevokeTokensRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RevokeTokensResponse'
  /driftdesk.v1.DriftdeskService/RollBackDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: RollBackDesktop
      description: Cuts a desktop's power, keeps its disk as a new snapshot, puts another back, and boots it if it was running.
      operationId: driftdesk.v1.DriftdeskService.RollBackDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.RollBackDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.RollBackDesktopResponse'
  /driftdesk.v1.DriftdeskService/SearchDesktops:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: SearchDesktops
      description: Returns one page of the desktops that match, in order of name.
      operationId: driftdesk.v1.DriftdeskService.SearchDesktops
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.SearchDesktopsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.SearchDesktopsResponse'
  /driftdesk.v1.DriftdeskService/SetCommute:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: SetCommute
      description: Says where a desktop's user lives and works. From then on it is copied ahead to whichever of the two it is not at.
      operationId: driftdesk.v1.DriftdeskService.SetCommute
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.SetCommuteRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.SetCommuteResponse'
  /driftdesk.v1.DriftdeskService/SetHardware:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: SetHardware
      description: Changes a stopped desktop's memory or CPUs, or grows its disk.
      operationId: driftdesk.v1.DriftdeskService.SetHardware
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.SetHardwareRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.SetHardwareResponse'
  /driftdesk.v1.DriftdeskService/SetSetting:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: SetSetting
      description: Gives a setting a value for the cluster or for one site, or withdraws it. Sites that cannot be reached learn of it later.
      operationId: driftdesk.v1.DriftdeskService.SetSetting
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.SetSettingRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.SetSettingResponse'
  /driftdesk.v1.DriftdeskService/SetSleepAfter:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: SetSleepAfter
      description: Says after how much idleness a desktop goes to sleep by itself.
      operationId: driftdesk.v1.DriftdeskService.SetSleepAfter
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.SetSleepAfterRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.SetSleepAfterResponse'
  /driftdesk.v1.DriftdeskService/SetUplink:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: SetUplink
      description: Changes what a site may send and receive over its uplink, and returns the settings now in force.
      operationId: driftdesk.v1.DriftdeskService.SetUplink
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.SetUplinkRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.SetUplinkResponse'
  /driftdesk.v1.DriftdeskService/SleepDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: SleepDesktop
      description: |-
        Saves a desktop's memory on two nodes and ends its process, and returns once it is asleep. A connection wakes it, and so makes the call fail
         with FAILED_PRECONDITION if it comes first. A user's token will do.
      operationId: driftdesk.v1.DriftdeskService.SleepDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.SleepDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.SleepDesktopResponse'
  /driftdesk.v1.DriftdeskService/StackImage:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: StackImage
      description: Names a list of existing layers at one site.
      operationId: driftdesk.v1.DriftdeskService.StackImage
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.StackImageRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.StackImageResponse'
  /driftdesk.v1.DriftdeskService/StartDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: StartDesktop
      description: Boots a stopped desktop, or wakes one that is asleep. Its user may too, if it is powered_off or asleep.
      operationId: driftdesk.v1.DriftdeskService.StartDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.StartDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.StartDesktopResponse'
  /driftdesk.v1.DriftdeskService/StartDrain:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: StartDrain
      description: Orders that a node or a site be emptied by live moves, and returns once that is durable. The order stands until EndDrain.
      operationId: driftdesk.v1.DriftdeskService.StartDrain
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.StartDrainRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.StartDrainResponse'
  /driftdesk.v1.DriftdeskService/Status:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: Status
      description: Describes sites and their nodes.
      operationId: driftdesk.v1.DriftdeskService.Status
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.StatusRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.StatusResponse'
  /driftdesk.v1.DriftdeskService/StayAwake:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: StayAwake
      description: Keeps a desktop from going to sleep by itself for a time, and wakes it. A user's token will do.
      operationId: driftdesk.v1.DriftdeskService.StayAwake
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.StayAwakeRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.StayAwakeResponse'
  /driftdesk.v1.DriftdeskService/StopDesktop:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: StopDesktop
      description: |-
        Ends a desktop's process. Its disk stays, and its memory is lost. A virtual machine is first asked to shut down,
         and if it does not in time, the call fails with FAILED_PRECONDITION and leaves it running.
      operationId: driftdesk.v1.DriftdeskService.StopDesktop
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.StopDesktopRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.StopDesktopResponse'
  /driftdesk.v1.DriftdeskService/TakeSnapshot:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: TakeSnapshot
      description: Keeps a desktop's disk as it is at one moment during the call, and returns once two nodes have that.
      operationId: driftdesk.v1.DriftdeskService.TakeSnapshot
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.TakeSnapshotRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.TakeSnapshotResponse'
  /driftdesk.v1.DriftdeskService/VerifyImage:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: VerifyImage
      description: Reads every block of the layers that nodes hold, and repairs what is wrong.
      operationId: driftdesk.v1.DriftdeskService.VerifyImage
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.VerifyImageRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.VerifyImageResponse'
  /driftdesk.v1.DriftdeskService/VerifyLayers:
    post:
      tags:
        - driftdesk.v1.DriftdeskService
      summary: VerifyLayers
      description: One node's part in VerifyImage.
      operationId: driftdesk.v1.DriftdeskService.VerifyLayers
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.VerifyLayersRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.VerifyLayersResponse'
  /driftdesk.v1.DriftdeskService/WatchMove: {}
  /driftdesk.v1.DriftdeskService/WatchSites: {}
  /driftdesk.v1.ForecastService/ForecastRush:
    post:
      tags:
        - driftdesk.v1.ForecastService
      summary: ForecastRush
      description: Plays the coming hours through the day simulator.
      operationId: driftdesk.v1.ForecastService.ForecastRush
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/driftdesk.v1.ForecastRushRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/driftdesk.v1.ForecastRushResponse'
components:
  schemas:
    connect-protocol-version:
      type: number
      title: Connect-Protocol-Version
      enum:
        - 1
      description: Define the version of the Connect protocol
      const: 1
    connect-timeout-header:
      type: number
      title: Connect-Timeout-Ms
      description: Define the timeout, in ms
    connect.error:
      type: object
      properties:
        code:
          type: string
          examples:
            - not_found
          enum:
            - canceled
            - unknown
            - invalid_argument
            - deadline_exceeded
            - not_found
            - already_exists
            - permission_denied
            - resource_exhausted
            - failed_precondition
            - aborted
            - out_of_range
            - unimplemented
            - internal
            - unavailable
            - data_loss
            - unauthenticated
          description: The status code, which should be an enum value of [google.rpc.Code][google.rpc.Code].
        message:
          type: string
          description: A developer-facing error message, which should be in English. Any user-facing error message should be localized and sent in the [google.rpc.Status.details][google.rpc.Status.details] field, or localized by the client.
        details:
          type: array
          items:
            $ref: '#/components/schemas/connect.error_details.Any'
          description: A list of messages that carry the error details. There is no limit on the number of messages.
      title: Connect Error
      additionalProperties: true
      description: 'Error type returned by Connect: https://connectrpc.com/docs/go/errors/#http-representation'
    connect.error_details.Any:
      type: object
      properties:
        type:
          type: string
          description: 'A URL that acts as a globally unique identifier for the type of the serialized message. For example: `type.googleapis.com/google.rpc.ErrorInfo`. This is used to determine the schema of the data in the `value` field and is the discriminator for the `debug` field.'
        value:
          type: string
          format: binary
          description: The Protobuf message, serialized as bytes and base64-encoded. The specific message type is identified by the `type` field.
        debug:
          oneOf:
            - type: object
              title: Any
              additionalProperties: true
              description: Detailed error information.
          discriminator:
            propertyName: type
          title: Debug
          description: Deserialized error detail payload. The 'type' field indicates the schema. This field is for easier debugging and should not be relied upon for application logic.
      additionalProperties: true
      description: Contains an arbitrary serialized message along with a @type that describes the type of the serialized message, with an additional debug field for ConnectRPC error details.
    driftdesk.v1.Alarm:
      type: object
      properties:
        code:
          type: string
          title: code
          description: Such as "node-down". Unlike the sentences, it never changes.
        text:
          type: string
          title: text
          description: The particulars.
        about:
          type: string
          title: about
          description: 'What the subjects are: "site", "node", "desktop", "image" or "credential".'
        subjects:
          type: array
          items:
            type: string
          title: subjects
          description: The names of the first hundred.
        subjectCount:
          type: integer
          title: subject_count
        severity:
          type: string
          title: severity
          description: '"critical" or "warning".'
        meaning:
          type: string
          title: meaning
          description: What any alarm of this code means, what to do about it, and the page of the manual that says more.
        advice:
          type: string
          title: advice
        runbook:
          type: string
          title: runbook
      title: Alarm
      additionalProperties: false
      description: Something that is wrong at a site. docs/alarms.md lists the codes.
    driftdesk.v1.AsideCopy:
      type: object
      properties:
        desktop:
          type: string
          title: desktop
        node:
          type: string
          title: node
        doubt:
          type: string
          title: doubt
          description: damaged, unlisted, stale, later or namesake.
        desktopId:
          type: string
          title: desktop_id
          description: Tells desktops of one name apart. The copy's folder is named DESKTOP.ID@DOUBT, and some numbers.
      title: AsideCopy
      additionalProperties: false
      description: A copy of a desktop's disk that a node has set aside, and that stays until its desktop is erased or an operator removes it.
    driftdesk.v1.AssignDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        user:
          type: string
          title: user
          description: Empty means nobody.
        sameUser:
          type: boolean
          title: same_user
          description: The user is the last to have had this name. Otherwise one who has no desktop is new, and gets no earlier token.
        keepMemory:
          type: boolean
          title: keep_memory
          description: Hands over a running desktop with another user's session in its memory, which is otherwise refused.
        seen:
          type: string
          title: seen
        nobody:
          type: boolean
          title: nobody
          description: This must be set to leave user empty.
      title: AssignDesktopRequest
      additionalProperties: false
    driftdesk.v1.AssignDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
        notice:
          type: string
          title: notice
          description: Says if the last user's SSH keys and user data have been dropped.
      title: AssignDesktopResponse
      additionalProperties: false
    driftdesk.v1.BookRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        bookings:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Booking'
          title: bookings
          description: Each replaces any for its date. A desktop has at most 32 for dates that have yet to end.
        timeZone:
          type: string
          title: time_zone
          description: The user's, such as Europe/Berlin.
        seen:
          type: string
          title: seen
      title: BookRequest
      additionalProperties: false
    driftdesk.v1.BookResponse:
      type: object
      properties:
        bookings:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Booking'
          title: bookings
          description: As in Desktop.
      title: BookResponse
      additionalProperties: false
    driftdesk.v1.Booking:
      type: object
      properties:
        date:
          type: string
          title: date
          description: Such as 2027-01-12.
        site:
          type: string
          title: site
          description: A request sets one of these three, or none for the desktop's work_site.
        home:
          type: boolean
          title: home
        cancel:
          type: boolean
          title: cancel
        begins:
          title: begins
          description: The date's two midnights. A request may give these in place of a time_zone.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        ends:
          title: ends
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: Booking
      additionalProperties: false
      description: Where a user will work on one date. A shift belongs to the date on which it begins.
    driftdesk.v1.CancelMoveRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        id:
          type: string
          title: id
          description: Empty means the latest move.
        seen:
          type: string
          title: seen
      title: CancelMoveRequest
      additionalProperties: false
    driftdesk.v1.CancelMoveResponse:
      type: object
      properties:
        move:
          title: move
          $ref: '#/components/schemas/driftdesk.v1.Move'
      title: CancelMoveResponse
      additionalProperties: false
    driftdesk.v1.Challenge:
      type: object
      properties:
        nonce:
          type:
            - integer
            - string
          title: nonce
          format: int64
      title: Challenge
      additionalProperties: false
      description: The detail of an UNAVAILABLE for a signature whose date is far from a node's. The node takes one that has this nonce.
    driftdesk.v1.Checkpoint:
      type: object
      properties:
        desktop:
          type: string
          title: desktop
        node:
          type: string
          title: node
        asOf:
          title: as_of
          description: By the clock of the desktop's host.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        root:
          type: string
          title: root
          description: Of the overlay's hash tree, in hex.
        user:
          type: string
          title: user
        layers:
          type: array
          items:
            type: string
          title: layers
          description: The layers under the disk, if the node lacks any.
        keeper:
          type: boolean
          title: keeper
          description: The node keeps the standby, and so was chosen to run the desktop.
        deleted:
          type: boolean
          title: deleted
          description: The desktop was deleted then, and would come back so.
        earlierUser:
          type: string
          title: earlier_user
          description: Whose the disk was then, if the desktop has since been given to somebody else, who may have the same name.
        behindSnapshot:
          type: boolean
          title: behind_snapshot
          description: The lost desktop's snapshot has later writes.
      title: Checkpoint
      additionalProperties: false
      description: A desktop's disk as it was at one moment, which one node of a standby has kept.
    driftdesk.v1.Checksums:
      type: object
      properties:
        memory:
          type: string
          title: memory
        disk:
          type: string
          title: disk
      title: Checksums
      additionalProperties: false
      description: Roots of the hash trees at the pause point, in hex.
    driftdesk.v1.ChooseCopyRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        site:
          type: string
          title: site
          description: Whose copy goes on. It may be a lost site, for which the desktop had left.
        seen:
          type: string
          title: seen
      title: ChooseCopyRequest
      additionalProperties: false
    driftdesk.v1.ChooseCopyResponse:
      type: object
      properties:
        waiting:
          type: string
          title: waiting
          description: What the choice still waited for after some seconds, if anything. It stands until the chosen site restarts as a whole.
        recover:
          type: boolean
          title: recover
          description: The chosen site is lost, so RecoverDesktop must follow.
        noUser:
          type: boolean
          title: no_user
          description: The chosen copy has no user. It keeps one only if the other copy is known to have had the same.
      title: ChooseCopyResponse
      additionalProperties: false
    driftdesk.v1.CloneSnapshotRequest:
      type: object
      properties:
        requestId:
          type: string
          title: request_id
          description: As in CreateDesktop.
        name:
          type: string
          title: name
        user:
          type: string
          title: user
        source:
          type: string
          title: source
          description: The desktop whose snapshot it is.
        snapshot:
          type: string
          title: snapshot
          description: Its name, or better its ID, by which a call that is held up cannot reach a later one.
        sameUser:
          type: boolean
          title: same_user
          description: As in AssignDesktop.
        seen:
          type: string
          title: seen
      title: CloneSnapshotRequest
      additionalProperties: false
    driftdesk.v1.CloneSnapshotResponse:
      type: object
      properties:
        desktop:
          title: desktop
          description: A virtual machine has no outward network.
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
        notice:
          type: string
          title: notice
      title: CloneSnapshotResponse
      additionalProperties: false
    driftdesk.v1.ConfirmRestoreRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means the site of the node that takes the call.
        restored:
          type:
            - boolean
            - "null"
          title: restored
          description: It must be set.
        seen:
          type: string
          title: seen
      title: ConfirmRestoreRequest
      additionalProperties: false
    driftdesk.v1.ConfirmRestoreResponse:
      type: object
      properties:
        tokens:
          type:
            - integer
            - string
          title: tokens
          format: int64
          description: How many were suspended, or had been let work again by a word that this one takes back.
        left:
          type: array
          items:
            type: string
          title: left
          description: The desktops that have left the site since that word. Their tokens work on until RevokeTokens ends them.
      title: ConfirmRestoreResponse
      additionalProperties: false
    driftdesk.v1.CopyCheckpointRequest:
      type: object
      properties:
        checkpoint:
          title: checkpoint
          description: One of those that PlanCopy gave.
          $ref: '#/components/schemas/driftdesk.v1.Checkpoint'
        id:
          type: string
          title: id
          description: Of the LostDesktop.
        image:
          type: string
          title: image
          description: The name of the image.
      title: CopyCheckpointRequest
      additionalProperties: false
    driftdesk.v1.CopyCheckpointResponse:
      type: object
      properties:
        create:
          title: create
          description: Lacks only the name and the request's ID. It has no user, and a virtual machine has no outward network.
          $ref: '#/components/schemas/driftdesk.v1.CreateDesktopRequest'
      title: CopyCheckpointResponse
      additionalProperties: false
    driftdesk.v1.CoreUse:
      type: object
      properties:
        start:
          title: start
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        length:
          title: length
          $ref: '#/components/schemas/google.protobuf.Duration'
        busy:
          type: number
          title: busy
          format: double
          description: The share of the nodes' cores, from 0 to 1, desktops' own work included.
      title: CoreUse
      additionalProperties: false
    driftdesk.v1.CreateDesktopRequest:
      type: object
      properties:
        requestId:
          type: string
          title: request_id
          description: Chosen by the caller, so that repeating the call does no harm.
        name:
          type: string
          title: name
        site:
          type: string
          title: site
          description: Empty means the site of the node that takes the call.
        image:
          type: string
          title: image
        memoryBytes:
          type:
            - integer
            - string
          title: memory_bytes
          format: int64
          description: Zero means 256 MiB, or with UEFI 1 GiB.
        guest:
          type: string
          title: guest
          description: '"qemu" or "standin". Empty means "qemu" if the image is bootable, and otherwise a stand-in that leaves the disk alone unless it is blank.'
        guestArgs:
          type: string
          title: guest_args
          description: 'In TOML: a virtual machine''s cpus, ssh_keys, user_data, no_outward, firmware and processor, or a stand-in''s profile.'
        user:
          type: string
          title: user
          description: As in AssignDesktop. Empty means nobody.
        privateImage:
          type: boolean
          title: private_image
          description: The image was imported for this desktop alone, so its name and its top layer are erased with the desktop. It is refused for any other.
        sameUser:
          type: boolean
          title: same_user
          description: As in AssignDesktop.
        namesChecked:
          type: boolean
          title: names_checked
          description: The caller has seen that no desktop's or user's name differs from these only in letter case, so no other site is asked.
        sleepAfter:
          title: sleep_after
          description: As in SetSleepAfterRequest. Unset means the setting sleep_after.
          $ref: '#/components/schemas/google.protobuf.Duration'
        seen:
          type: string
          title: seen
      title: CreateDesktopRequest
      additionalProperties: false
    driftdesk.v1.CreateDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
        notice:
          type: string
          title: notice
          description: What the caller may not expect of the guest that was chosen for them, or of its user.
      title: CreateDesktopResponse
      additionalProperties: false
    driftdesk.v1.Credential:
      type: object
      properties:
        id:
          type: string
          title: id
        operator:
          type: string
          title: operator
        role:
          type: string
          title: role
          description: viewer, helpdesk or admin.
        state:
          title: state
          $ref: '#/components/schemas/driftdesk.v1.TokenState'
        issued:
          title: issued
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        issuedBy:
          type: string
          title: issued_by
        expires:
          title: expires
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        signs:
          type: boolean
          title: signs
          description: It is a key, and no bearer token.
      title: Credential
      additionalProperties: false
    driftdesk.v1.DeclareLostRequest:
      type: object
      properties:
        target:
          type: string
          title: target
          description: A site, or a node as SITE/NAME.
        confirm:
          type: boolean
          title: confirm
          description: Without it, nothing changes and the response says what would.
        seen:
          type: string
          title: seen
          description: 'For a node: its site''s, from GetRevision. The order is refused if the node has been up since.'
        acceptedRisks:
          type: array
          items:
            type: string
          title: accepted_risks
          description: Those of the plan that was read. The order is refused if it would give up more, or with none, more than it names itself.
        proof:
          type: string
          title: proof
          format: byte
          description: 'For a site, in a signed call: the admin''s signature of the loss.'
        switchedOff:
          type: boolean
          title: switched_off
          description: 'For a site: the caller''s word that it is off, and stays so. Recoveries wait for that where no lease can stop the site.'
        anyPlan:
          type: boolean
          title: any_plan
          description: 'In place of accepted_risks: accepts the plan of the moment, whatever it gives up.'
      title: DeclareLostRequest
      additionalProperties: false
    driftdesk.v1.DeclareLostResponse:
      type: object
      properties:
        consequences:
          type: array
          items:
            type: string
          title: consequences
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        desktops:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.LostDesktop'
          title: desktops
          description: 'For a site: every desktop that some other site knows to be there, by name.'
        risks:
          type: array
          items:
            type: string
          title: risks
          description: What the order gives up, in no particular form, so that one plan can be compared with another.
        plan:
          type: string
          title: plan
          description: The ID that '--plan' takes. Only the command sets it.
      title: DeclareLostResponse
      additionalProperties: false
    driftdesk.v1.DeleteDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        keep:
          title: keep
          description: |-
            How long from now it can be restored, also if it is deleted already. Zero erases it at once.
             Unset means the keep_deleted of its host, and leaves a deleted desktop as it is.
          $ref: '#/components/schemas/google.protobuf.Duration'
        seen:
          type: string
          title: seen
        hereOnly:
          type: boolean
          title: here_only
          description: Goes ahead although another site has a standby and none can record the order. The loss of this site would then undo it.
      title: DeleteDesktopRequest
      additionalProperties: false
    driftdesk.v1.DeleteDesktopResponse:
      type: object
      properties:
        deletion:
          title: deletion
          description: Unset if it was erased at once.
          $ref: '#/components/schemas/driftdesk.v1.Deletion'
        waiting:
          title: waiting
          description: As in EraseDesktopResponse, if it was.
          $ref: '#/components/schemas/driftdesk.v1.Erasure'
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
          description: As in EraseDesktopResponse.
      title: DeleteDesktopResponse
      additionalProperties: false
    driftdesk.v1.DeleteSnapshotRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        snapshot:
          type: string
          title: snapshot
        seen:
          type: string
          title: seen
      title: DeleteSnapshotRequest
      additionalProperties: false
    driftdesk.v1.DeleteSnapshotResponse:
      type: object
      properties:
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
          description: Which drop their copies when they are back.
      title: DeleteSnapshotResponse
      additionalProperties: false
    driftdesk.v1.Deletion:
      type: object
      properties:
        operator:
          type: string
          title: operator
        deleted:
          title: deleted
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          description: When the desktop is erased, unless it is restored first.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: Deletion
      additionalProperties: false
    driftdesk.v1.Desktop:
      type: object
      properties:
        name:
          type: string
          title: name
        state:
          title: state
          $ref: '#/components/schemas/driftdesk.v1.DesktopState'
        site:
          type: string
          title: site
        host:
          type: string
          title: host
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        replicas:
          type: array
          items:
            type: string
          title: replicas
          description: The nodes that hold its disk, host first.
        memoryBytes:
          type:
            - integer
            - string
          title: memory_bytes
          format: int64
        diskBytes:
          type:
            - integer
            - string
          title: disk_bytes
          format: int64
        image:
          type: string
          title: image
          description: The image's name when the desktop was created. Only the layers bind it.
        layers:
          type: array
          items:
            type: string
          title: layers
        guest:
          type: string
          title: guest
        moves:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Move'
          title: moves
          description: The latest moves, oldest first.
        stalls:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Stall'
          title: stalls
          description: The latest stops of over 500 ms, oldest first.
        overlayBytes:
          type:
            - integer
            - string
          title: overlay_bytes
          format: int64
          description: Only GetDesktop sets it.
        likelySites:
          type: array
          items:
            type: string
          title: likely_sites
          description: The sites to which it is copied ahead, the likeliest first.
        user:
          type: string
          title: user
          description: Empty if it has none.
        tokens:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Token'
          title: tokens
          description: Those that open it or did, oldest first. A user is not shown them.
        pin:
          title: pin
          description: Set while its user may not move it.
          $ref: '#/components/schemas/driftdesk.v1.Pin'
        homeSite:
          type: string
          title: home_site
          description: Where its user lives and works. Both are empty if nobody has said.
        workSite:
          type: string
          title: work_site
        leavesHome:
          title: leaves_home
          description: As in SetCommuteRequest.
          $ref: '#/components/schemas/google.protobuf.Duration'
        leavesWork:
          title: leaves_work
          $ref: '#/components/schemas/google.protobuf.Duration'
        usualDays:
          title: usual_days
          $ref: '#/components/schemas/driftdesk.v1.Weekdays'
        bookings:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Booking'
          title: bookings
          description: For the dates that have yet to end, in order.
        expectedReboot:
          title: expected_reboot
          description: As in ExpectRebootRequest, until it has come or its time has passed.
          $ref: '#/components/schemas/driftdesk.v1.Span'
        cameAhead:
          title: came_ahead
          description: When it came here ahead of its user, if they have yet to follow.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        outlook:
          title: outlook
          description: Only GetDesktop sets it.
          $ref: '#/components/schemas/driftdesk.v1.Outlook'
        deletion:
          title: deletion
          description: Set while it is deleted.
          $ref: '#/components/schemas/driftdesk.v1.Deletion'
        cpus:
          type: integer
          title: cpus
          description: A virtual machine's processors.
        firmware:
          type: string
          title: firmware
          description: 'Of a qemu guest: bios, uefi or secure-boot. GetDesktop goes by its variables, and other calls by what it was made with. Neither this nor the next counts in guest_args_digest.'
        processor:
          type: string
          title: processor
          description: 'Of a qemu guest: x86-64-v2 or x86-64-v3.'
        noOutward:
          type: boolean
          title: no_outward
          description: It is a virtual machine that may not connect outwards.
        guestArgsDigest:
          type: string
          title: guest_args_digest
          description: The first 8 bytes of the SHA-256 of the guest_args that it was created with, in hexadecimal.
        poweredOff:
          type: boolean
          title: powered_off
          description: It is stopped because its guest shut itself down, and not by an operator's order.
        diskWaitsFor:
          type: string
          title: disk_waits_for
          description: What its disk requests have waited for, if they have for seconds. It is then held.
        trouble:
          type: string
          title: trouble
          description: Why it is held or recovering, or runs and keeps its user out, as a clause such as "its process does not answer". Empty for the moment of a cutover.
        failsOver:
          title: fails_over
          description: While its host is down, about when it will boot on another node unless that returns.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        revision:
          type: string
          title: revision
          description: As an order's seen, it binds that to this desktop, as it is described here.
        userGeneration:
          type:
            - integer
            - string
          title: user_generation
          format: int64
          description: Its thousands tell its user from others who have had that name.
        intendedUser:
          type: string
          title: intended_user
          description: The user whom it was created for, if that call ended before it was assigned.
        userLapsed:
          type: boolean
          title: user_lapsed
          description: It has been deleted, or its user removed, and it has not been given to them since. So it does not keep their name for them.
        earlierUserGeneration:
          type:
            - integer
            - string
          title: earlier_user_generation
          format: int64
          description: If its user was taken for a newcomer, the generation that their name had before. Otherwise user_generation.
        userReturned:
          type:
            - integer
            - string
          title: user_returned
          format: int64
          description: How many persons of its name before its user were that same one, who was removed and taken back.
        guestAtFault:
          type: boolean
          title: guest_at_fault
          description: Its trouble is its guest's own, which a reboot would end.
        heldFlows:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.HeldFlow'
          title: held_flows
          description: The guest's outward flows that other nodes hold. Only GetDesktop gives them.
        offsite:
          title: offsite
          description: Unset until its first boot.
          $ref: '#/components/schemas/driftdesk.v1.OffsiteCopy'
        heldForTwin:
          type: boolean
          title: held_for_twin
          description: Restores have left it at two sites, and only the other copy can be used. A list that has both shows that one.
        sleepAfter:
          title: sleep_after
          description: As in SetSleepAfterRequest. Unset if it never goes to sleep by itself.
          $ref: '#/components/schemas/google.protobuf.Duration'
        awakeUntil:
          title: awake_until
          description: Set while StayAwake keeps it from that.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        asleepSince:
          title: asleep_since
          description: 'Set while its memory is saved: since when, and which nodes have a verified copy.'
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        savedOn:
          type: array
          items:
            type: string
          title: saved_on
      title: Desktop
      additionalProperties: false
    driftdesk.v1.DesktopFilter:
      type: string
      title: DesktopFilter
      enum:
        - DESKTOP_FILTER_UNSPECIFIED
        - DESKTOP_FILTER_MOVING
        - DESKTOP_FILTER_STOPPED
        - DESKTOP_FILTER_TROUBLED
        - DESKTOP_FILTER_DELETED
        - DESKTOP_FILTER_REBOOTED
        - DESKTOP_FILTER_UNREACHABLE
        - DESKTOP_FILTER_EXPOSED
        - DESKTOP_FILTER_ASLEEP
    driftdesk.v1.DesktopMeasures:
      type: object
      properties:
        name:
          type: string
          title: name
        user:
          type: string
          title: user
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        pinned:
          type: boolean
          title: pinned
        routine:
          type: string
          title: routine
          format: byte
          description: Where it is, its latest trips, its hints and its commute. Only the same release can be sure to read it.
        movingTo:
          type: string
          title: moving_to
          description: The site of its move in flight.
        memoryBytes:
          type:
            - integer
            - string
          title: memory_bytes
          format: int64
        wholeBytes:
          type:
            - integer
            - string
          title: whole_bytes
          format: int64
          description: What a first visit would send.
        hotBytes:
          type:
            - integer
            - string
          title: hot_bytes
          format: int64
          description: What changes too often to be copied ahead.
        churnBytesPerSecond:
          type: number
          title: churn_bytes_per_second
          format: double
          description: How fast the rest has lately changed.
        standbySites:
          type: array
          items:
            type: string
          title: standby_sites
        lackingBytes:
          type: object
          title: lacking_bytes
          additionalProperties:
            type:
              - integer
              - string
            title: value
            format: int64
          description: By site, without the hot bytes.
        mayGoAhead:
          type: boolean
          title: may_go_ahead
          description: Its site and its pin let it move ahead of its user.
      title: DesktopMeasures
      additionalProperties: false
      description: All bytes but the memory's are after encoding. A figure that its host has not measured is zero, or left out.
    driftdesk.v1.DesktopMeasures.LackingBytesEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type:
            - integer
            - string
          title: value
          format: int64
      title: LackingBytesEntry
      additionalProperties: false
    driftdesk.v1.DesktopState:
      type: string
      title: DesktopState
      enum:
        - DESKTOP_STATE_UNSPECIFIED
        - DESKTOP_STATE_STARTING
        - DESKTOP_STATE_RUNNING
        - DESKTOP_STATE_STOPPED
        - DESKTOP_STATE_RECOVERING
        - DESKTOP_STATE_HELD
        - DESKTOP_STATE_DELETED
        - DESKTOP_STATE_DOZING
        - DESKTOP_STATE_ASLEEP
        - DESKTOP_STATE_WAKING
        - DESKTOP_STATE_UNKNOWN
    driftdesk.v1.DesktopSummary:
      type: object
      properties:
        name:
          type: string
          title: name
        site:
          type: string
          title: site
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        hearsay:
          type: boolean
          title: hearsay
          description: Its site is silent, and this is what another site last heard. The fields below are then empty.
        state:
          title: state
          $ref: '#/components/schemas/driftdesk.v1.DesktopState'
        host:
          type: string
          title: host
        user:
          type: string
          title: user
        image:
          type: string
          title: image
        memoryBytes:
          type:
            - integer
            - string
          title: memory_bytes
          format: int64
        standbySites:
          type: array
          items:
            type: string
          title: standby_sites
          description: The sites that it has been copied to. ListStandbys says which still hold the copy.
        move:
          title: move
          description: The latest, without rounds or checksums.
          $ref: '#/components/schemas/driftdesk.v1.Move'
        degraded:
          type: boolean
          title: degraded
        pinned:
          type: boolean
          title: pinned
        deletion:
          title: deletion
          $ref: '#/components/schemas/driftdesk.v1.Deletion'
        trouble:
          type: string
          title: trouble
          description: As in Desktop.
        offsite:
          title: offsite
          $ref: '#/components/schemas/driftdesk.v1.OffsiteCopy'
        heldForTwin:
          type: boolean
          title: held_for_twin
          description: As in Desktop.
      title: DesktopSummary
      additionalProperties: false
    driftdesk.v1.Drain:
      type: object
      properties:
        target:
          type: string
          title: target
          description: A site, or a node as SITE/NAME.
        operator:
          type: string
          title: operator
        since:
          title: since
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        removing:
          type: boolean
          title: removing
          description: The node gives up its replicas, standbys and ledger seat too.
        to:
          type: array
          items:
            type: string
          title: to
          description: Where a site's desktops may go.
        done:
          type: boolean
          title: done
          description: Nothing is left.
        desktopsAtStart:
          type: integer
          title: desktops_at_start
        desktops:
          type: integer
          title: desktops
          description: What is left. Some of the desktops are moving.
        moving:
          type: integer
          title: moving
        deleted:
          type: integer
          title: deleted
          description: Those of the desktops that are deleted and can be restored, which a Node does not count.
        replicas:
          type: integer
          title: replicas
        standbys:
          type: integer
          title: standbys
        seat:
          type: boolean
          title: seat
        obstacles:
          type: array
          items:
            type: string
          title: obstacles
          description: What holds it up, each with the desktops concerned.
        cautions:
          type: array
          items:
            type: string
          title: cautions
          description: Why stopping the node now would do harm, even if it is empty.
        removalOvertaken:
          type: boolean
          title: removal_overtaken
          description: A plain drain was ordered after the removal. The node is still emptied, but is not locked out until its removal is ordered again.
        flows:
          type: integer
          title: flows
          description: Guests' outward flows that would end if the target stopped now. They do not keep it from being done.
        flowsUnknown:
          type: boolean
          title: flows_unknown
          description: A node that is up has not said how many it holds.
      title: Drain
      additionalProperties: false
    driftdesk.v1.EndDrainRequest:
      type: object
      properties:
        target:
          type: string
          title: target
          description: A site, or a node as SITE/NAME.
        seen:
          type: string
          title: seen
      title: EndDrainRequest
      additionalProperties: false
    driftdesk.v1.EndDrainResponse:
      type: object
      title: EndDrainResponse
      additionalProperties: false
    driftdesk.v1.EraseDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        seen:
          type: string
          title: seen
        hereOnly:
          type: boolean
          title: here_only
          description: As in DeleteDesktopRequest.
      title: EraseDesktopRequest
      additionalProperties: false
    driftdesk.v1.EraseDesktopResponse:
      type: object
      properties:
        waiting:
          title: waiting
          description: The copies that were still left after a few seconds, if any. They go as soon as their nodes can be reached.
          $ref: '#/components/schemas/driftdesk.v1.Erasure'
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
          description: If any, no other site has confirmed the order, so that losing the desktop's site would undo it. These have not answered.
      title: EraseDesktopResponse
      additionalProperties: false
    driftdesk.v1.Erasure:
      type: object
      properties:
        desktop:
          type: string
          title: desktop
        site:
          type: string
          title: site
        since:
          title: since
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        nodes:
          type: array
          items:
            type: string
          title: nodes
          description: Of that site.
        sites:
          type: array
          items:
            type: string
          title: sites
          description: Others, which have not yet answered for all their nodes.
        unheardSites:
          type: array
          items:
            type: string
          title: unheard_sites
          description: As unreachable_sites in EraseDesktopResponse.
      title: Erasure
      additionalProperties: false
      description: The places that may still hold a copy of a deleted desktop, as one site knows them.
    driftdesk.v1.Event:
      type: object
      properties:
        site:
          type: string
          title: site
        seq:
          type:
            - integer
            - string
          title: seq
          format: int64
          description: Counts the site's events from 1.
        time:
          title: time
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        by:
          type: string
          title: by
          description: The operator or user who asked. Empty for what the cluster did by itself.
        byUser:
          type: boolean
          title: by_user
        action:
          type: string
          title: action
          description: NOUN.VERB, such as move.arrived.
        subject:
          type: string
          title: subject
          description: The desktop, node, site, image, user or operator concerned.
        detail:
          type: string
          title: detail
        moveId:
          type: string
          title: move_id
        length:
          title: length
          description: Of a stall, or of a move since its request.
          $ref: '#/components/schemas/google.protobuf.Duration'
        freeze:
          title: freeze
          $ref: '#/components/schemas/google.protobuf.Duration'
        bytesSent:
          type:
            - integer
            - string
          title: bytes_sent
          format: int64
        ofDesktop:
          type: boolean
          title: of_desktop
          description: The subject is a desktop.
      title: Event
      additionalProperties: false
      description: One line of a site's history.
    driftdesk.v1.ExpectRebootRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        reboot:
          title: reboot
          description: In which it will be restarted; a week at most. It replaces the last, and if it is unset none is expected.
          $ref: '#/components/schemas/driftdesk.v1.Span'
        seen:
          type: string
          title: seen
      title: ExpectRebootRequest
      additionalProperties: false
    driftdesk.v1.ExpectRebootResponse:
      type: object
      title: ExpectRebootResponse
      additionalProperties: false
    driftdesk.v1.ExpectedTrip:
      type: object
      properties:
        to:
          type: string
          title: to
        time:
          title: time
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        chance:
          type: number
          title: chance
          format: double
          description: From 0 to 1.
      title: ExpectedTrip
      additionalProperties: false
    driftdesk.v1.ExpelNodeRequest:
      type: object
      properties:
        node:
          type: string
          title: node
          description: SITE/NAME.
        onlyIfEmptied:
          type: boolean
          title: only_if_emptied
          description: Refuses unless the order to remove the node still stands, and the node is empty.
      title: ExpelNodeRequest
      additionalProperties: false
    driftdesk.v1.ExpelNodeResponse:
      type: object
      properties:
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
          description: The sites of which most nodes have yet to confirm that they have heard. Empty with only_if_emptied.
      title: ExpelNodeResponse
      additionalProperties: false
    driftdesk.v1.ExportDiskRequest:
      type: object
      properties:
        name:
          type: string
          title: name
          description: A desktop, or DESKTOP@SNAPSHOT. A snapshot's extents come in rising order, and none twice.
        since:
          type: string
          title: since
          description: Another snapshot. The extents are then those that differ from it, and go over it instead of zeros.
      title: ExportDiskRequest
      additionalProperties: false
    driftdesk.v1.ExportDiskResponse:
      type: object
      properties:
        sizeBytes:
          type:
            - integer
            - string
          title: size_bytes
          format: int64
        offset:
          type:
            - integer
            - string
          title: offset
          format: int64
        data:
          type: string
          title: data
          format: byte
        content:
          type: string
          title: content
          description: For a snapshot, the first message also identifies its content, and that of the request's since.
        sinceContent:
          type: string
          title: since_content
      title: ExportDiskResponse
      additionalProperties: false
      description: The first message holds only the size, and each later one an extent of whole blocks, of at most 1 MiB.
    driftdesk.v1.FindImageRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        site:
          type: string
          title: site
        unchangedSince:
          type: string
          title: unchanged_since
          description: A revision. If set, the call fails if the name has been given other layers since.
        layers:
          type: array
          items:
            type: string
          title: layers
          description: 'In place of a name: the layers that private_layers and public_layers are to be chosen from.'
      title: FindImageRequest
      additionalProperties: false
    driftdesk.v1.FindImageResponse:
      type: object
      properties:
        image:
          title: image
          description: Unset if the site has no image of that name.
          $ref: '#/components/schemas/driftdesk.v1.Image'
        removed:
          title: removed
          description: Set instead if the name has been removed since unchanged_since.
          $ref: '#/components/schemas/driftdesk.v1.Image'
        privateLayers:
          type: array
          items:
            type: string
          title: private_layers
          description: Those that the site knows as one user's disk, and as part of an image for all.
        publicLayers:
          type: array
          items:
            type: string
          title: public_layers
      title: FindImageResponse
      additionalProperties: false
    driftdesk.v1.ForecastMoveRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        to:
          type: string
          title: to
          description: A site, or a node as SITE/NAME.
      title: ForecastMoveRequest
      additionalProperties: false
    driftdesk.v1.ForecastMoveResponse:
      type: object
      properties:
        refusal:
          type: string
          title: refusal
          description: Why the move would be refused. The figures may then be missing.
        wait:
          type: string
          title: wait
          description: What it would have to wait for first.
        alreadyThere:
          type: boolean
          title: already_there
          description: The desktop is already there, and the other fields are empty.
        host:
          type: string
          title: host
          description: The node that would run it.
        stateBytes:
          type:
            - integer
            - string
          title: state_bytes
          format: int64
          description: The memory and disk that the desktop has of its own, and how much of that the destination lacks, before encoding.
        lackingBytes:
          type:
            - integer
            - string
          title: lacking_bytes
          format: int64
        bytes:
          type:
            - integer
            - string
          title: bytes
          format: int64
          description: What the move would send, after encoding, with all its rounds.
        layerBytes:
          type:
            - integer
            - string
          title: layer_bytes
          format: int64
          description: Of the image's layers, which the destination's site would fetch first.
        dirtyBytesPerSecond:
          type:
            - integer
            - string
          title: dirty_bytes_per_second
          format: int64
          description: After encoding.
        linkBytesPerSecond:
          type:
            - integer
            - string
          title: link_bytes_per_second
          format: int64
        duration:
          title: duration
          description: From a request now until its arrival, with the time that it would be queued.
          $ref: '#/components/schemas/google.protobuf.Duration'
        freeze:
          title: freeze
          $ref: '#/components/schemas/google.protobuf.Duration'
        queued:
          title: queued
          description: For the moves that would be ahead of it on its links. Smaller moves that are requested later would pass it too.
          $ref: '#/components/schemas/google.protobuf.Duration'
        movesAhead:
          type: integer
          title: moves_ahead
      title: ForecastMoveResponse
      additionalProperties: false
      description: The figures are for a move that is requested now.
    driftdesk.v1.ForecastRushRequest:
      type: object
      properties:
        ahead:
          title: ahead
          description: Unset means 24 hours. At most 7 days.
          $ref: '#/components/schemas/google.protobuf.Duration'
        linkMbit:
          type: object
          title: link_mbit
          additionalProperties:
            type: number
            title: value
            format: double
          description: Supposes other rates for these sites' links. Of unequal directions, the faster is never lowered.
        commuters:
          type: number
          title: commuters
          format: double
          description: Supposes so many times today's commuters. Zero means 1.
        patchBytes:
          type:
            - integer
            - string
          title: patch_bytes
          format: int64
          description: Supposes that each desktop has this much more to send after the next night, as for a patch and a reboot.
      title: ForecastRushRequest
      additionalProperties: false
    driftdesk.v1.ForecastRushRequest.LinkMbitEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: number
          title: value
          format: double
      title: LinkMbitEntry
      additionalProperties: false
    driftdesk.v1.ForecastRushResponse:
      type: object
      properties:
        expected:
          title: expected
          description: What ReportRush should later say of the same time. It has no freezes, slowest moves or time spent.
          $ref: '#/components/schemas/driftdesk.v1.ReportRushResponse'
        sites:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.SiteForecast'
          title: sites
          description: Those with the most late moves first.
        late:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Move'
          title: late
          description: The longest wait first. One that has not arrived when the forecast ends has no end. Supposed commuters are left out.
        staying:
          type: integer
          title: staying
          description: Desktops of which no trip is expected.
        closedSites:
          type: array
          items:
            type: string
          title: closed_sites
          description: Sites that take no desktops now, since they are drained or their moves are paused. They are played as if they did.
        largestGroup:
          type: integer
          title: largest_group
          description: Above 1, similar desktops were played together in groups of up to this many.
        unmeasured:
          type: integer
          title: unmeasured
          description: Commuters whose own churn has never been measured. They are taken to change like the others, if any has been.
        stranded:
          type: integer
          title: stranded
          description: |-
            Desktops whose commute, hints or last week of trips name a site that was declared lost.
             Their trips to it are left out, and expected.lost_sites names it.
      title: ForecastRushResponse
      additionalProperties: false
    driftdesk.v1.Gateway:
      type: object
      properties:
        node:
          type: string
          title: node
          description: SITE/NAME.
        address:
          type: string
          title: address
          description: HOST:PORT, for UDP.
        key:
          type: string
          title: key
          format: byte
          description: Its public X25519 key.
      title: Gateway
      additionalProperties: false
    driftdesk.v1.GetDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        withDeleted:
          type: boolean
          title: with_deleted
          description: Also finds one that is deleted and can be restored.
      title: GetDesktopRequest
      additionalProperties: false
    driftdesk.v1.GetDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
        revision:
          type: string
          title: revision
          description: For the seen field of an order. It is opaque, and differs from call to call.
      title: GetDesktopResponse
      additionalProperties: false
    driftdesk.v1.GetFullHashRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        id:
          type: string
          title: id
          description: The move's.
        node:
          type: string
          title: node
          description: The first of the move's source_replicas.
      title: GetFullHashRequest
      additionalProperties: false
    driftdesk.v1.GetFullHashResponse:
      type: object
      properties:
        pending:
          type: boolean
          title: pending
          description: Ask again.
        memory:
          type: string
          title: memory
          description: Empty if the node does not know, as after a restart.
      title: GetFullHashResponse
      additionalProperties: false
    driftdesk.v1.GetImageSkewRequest:
      type: object
      title: GetImageSkewRequest
      additionalProperties: false
    driftdesk.v1.GetImageSkewResponse:
      type: object
      properties:
        images:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.ImageSkew'
          title: images
          description: By name. A name that means different layers at different sites, or to different desktops, comes once for each.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        unreachableNodes:
          type: array
          items:
            type: string
          title: unreachable_nodes
          description: Nodes that did not answer, of the sites that did.
      title: GetImageSkewResponse
      additionalProperties: false
    driftdesk.v1.GetRevisionRequest:
      type: object
      oneOf:
        - type: object
          properties:
            choice:
              title: choice
              description: For ChooseCopy.
              $ref: '#/components/schemas/driftdesk.v1.ChooseCopyRequest'
          title: choice
          required:
            - choice
        - type: object
          properties:
            desktopName:
              type: string
              title: desktop_name
              description: For CreateDesktop.
          title: desktop_name
          required:
            - desktopName
        - type: object
          properties:
            everySite:
              type: boolean
              title: every_site
              description: For PauseMoves, PushImage and RemoveImage. Sites that do not answer within a second judge the order by its time.
          title: every_site
          required:
            - everySite
        - type: object
          properties:
            recovery:
              type: boolean
              title: recovery
              description: For RecoverSite. It stands for the present plan, for a minute and only at the node that gave it.
          title: recovery
          required:
            - recovery
        - type: object
          properties:
            roster:
              type: boolean
              title: roster
              description: For ReaddressNode and RevokeCredentials. It needs a signer.
          title: roster
          required:
            - roster
        - type: object
          properties:
            settings:
              type: boolean
              title: settings
              description: For SetSetting.
          title: settings
          required:
            - settings
        - type: object
          properties:
            site:
              type: string
              title: site
              description: For StartDrain, EndDrain, SetUplink, ConfirmRestore, ImportImage and StackImage. Empty means the site of the node that takes the call.
          title: site
          required:
            - site
        - type: object
          properties:
            user:
              type: string
              title: user
              description: For RevokeTokens.
          title: user
          required:
            - user
      title: GetRevisionRequest
      additionalProperties: false
    driftdesk.v1.GetRevisionResponse:
      type: object
      properties:
        revision:
          type: string
          title: revision
      title: GetRevisionResponse
      additionalProperties: false
    driftdesk.v1.HeldFlow:
      type: object
      properties:
        protocol:
          type: string
          title: protocol
          description: '"tcp" or "udp".'
        to:
          type: string
          title: to
          description: The far end's address and port.
        guestPort:
          type: integer
          title: guest_port
        node:
          type: string
          title: node
      title: HeldFlow
      additionalProperties: false
      description: A HeldFlow still leaves from the node at which a guest opened it.
    driftdesk.v1.HoldNameRequest:
      type: object
      properties:
        kind:
          type: string
          title: kind
          description: '"desktop" or "user".'
        name:
          type: string
          title: name
      title: HoldNameRequest
      additionalProperties: false
    driftdesk.v1.HoldNameResponse:
      type: object
      title: HoldNameResponse
      additionalProperties: false
    driftdesk.v1.Holdings:
      type: object
      properties:
        desktop:
          type: string
          title: desktop
        desktopId:
          type: string
          title: desktop_id
        items:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Holdings.Item'
          title: items
      title: Holdings
      additionalProperties: false
      description: A node's copies of one desktop's snapshots.
    driftdesk.v1.Holdings.Item:
      type: object
      properties:
        id:
          type:
            - integer
            - string
          title: id
          format: int64
          description: The same for every copy.
        name:
          type: string
          title: name
          description: Only if it is lasting.
        lasting:
          type: boolean
          title: lasting
          description: It stays until it is deleted.
        damaged:
          type: boolean
          title: damaged
      title: Item
      additionalProperties: false
      description: A snapshot, or the record of those that have been deleted, which is lasting and has no name.
    driftdesk.v1.Image:
      type: object
      properties:
        name:
          type: string
          title: name
        site:
          type: string
          title: site
        layers:
          type: array
          items:
            type: string
          title: layers
          description: SHA-256 in hex, bottom first.
        sizeBytes:
          type:
            - integer
            - string
          title: size_bytes
          format: int64
        pushed:
          type: boolean
          title: pushed
          description: Every node of the site keeps the layers, or is fetching them.
        private:
          type: boolean
          title: private
          description: It is one user's disk, on its way to becoming a desktop. It cannot be pushed, built on, or used without private_image.
      title: Image
      additionalProperties: false
    driftdesk.v1.ImageSkew:
      type: object
      properties:
        name:
          type: string
          title: name
        layers:
          type: array
          items:
            type: string
          title: layers
        sizeBytes:
          type:
            - integer
            - string
          title: size_bytes
          format: int64
        sites:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.SiteSkew'
          title: sites
          description: Each site that answered.
      title: ImageSkew
      additionalProperties: false
    driftdesk.v1.ImportImageRequest:
      type: object
      oneOf:
        - type: object
          properties:
            end:
              type: boolean
              title: end
          title: end
          required:
            - end
        - type: object
          properties:
            extent:
              title: extent
              $ref: '#/components/schemas/driftdesk.v1.ImportImageRequest.Extent'
          title: extent
          required:
            - extent
        - type: object
          properties:
            header:
              title: header
              $ref: '#/components/schemas/driftdesk.v1.ImportImageRequest.Header'
          title: header
          required:
            - header
      title: ImportImageRequest
      additionalProperties: false
      description: The first message holds the header and the last holds end. Blocks that are not sent are zeros.
    driftdesk.v1.ImportImageRequest.Extent:
      type: object
      properties:
        offset:
          type:
            - integer
            - string
          title: offset
          format: int64
          description: A multiple of 4096, past the end of the extent before.
        data:
          type: string
          title: data
          format: byte
          description: A multiple of 4096 bytes, and at most 1 MiB.
      title: Extent
      additionalProperties: false
    driftdesk.v1.ImportImageRequest.Header:
      type: object
      properties:
        name:
          type: string
          title: name
        sizeBytes:
          type:
            - integer
            - string
          title: size_bytes
          format: int64
        parent:
          type: string
          title: parent
          description: An image to stack on. The new layer then keeps only the blocks that differ from it.
        private:
          type: boolean
          title: private
          description: |-
            The disk is one user's, for CreateDesktop with private_image. It is erased if the import fails,
             or if no desktop has taken it by the time that its name is removed, which the site does after ten minutes.
        seen:
          type: string
          title: seen
      title: Header
      additionalProperties: false
    driftdesk.v1.ImportImageResponse:
      type: object
      properties:
        image:
          title: image
          $ref: '#/components/schemas/driftdesk.v1.Image'
      title: ImportImageResponse
      additionalProperties: false
    driftdesk.v1.InspectImageRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means the site of the node that takes the call.
        layers:
          type: array
          items:
            type: string
          title: layers
          description: As in Image.
      title: InspectImageRequest
      additionalProperties: false
    driftdesk.v1.InspectImageResponse:
      type: object
      properties:
        content:
          type: string
          title: content
          description: Such as "a GPT" or "an ext4 file system". Empty if nothing is recognized.
        bootable:
          type: boolean
          title: bootable
          description: It is meant for a PC to boot.
        blank:
          type: boolean
          title: blank
          description: All of it is zeros.
      title: InspectImageResponse
      additionalProperties: false
    driftdesk.v1.InviteNodeRequest:
      type: object
      properties:
        node:
          type: string
          title: node
          description: SITE/NAME. The site may be new.
        life:
          title: life
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: InviteNodeRequest
      additionalProperties: false
    driftdesk.v1.InviteNodeResponse:
      type: object
      properties:
        token:
          type: string
          title: token
        expires:
          title: expires
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: InviteNodeResponse
      additionalProperties: false
    driftdesk.v1.IssueCredentialRequest:
      type: object
      properties:
        operator:
          type: string
          title: operator
        role:
          type: string
          title: role
        expires:
          title: expires
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        secret:
          type: string
          title: secret
          description: 'For a bearer token: 26 to 64 random letters. A call that is repeated with the same ones makes no second credential.'
        publicKey:
          type: string
          title: public_key
          format: byte
          description: 'In place of a secret: the public half of an Ed25519 key. The answer''s token is then that key''s certificate.'
        seen:
          type: string
          title: seen
          description: The roster's revision.
      title: IssueCredentialRequest
      additionalProperties: false
    driftdesk.v1.IssueCredentialResponse:
      type: object
      properties:
        credential:
          title: credential
          $ref: '#/components/schemas/driftdesk.v1.Credential'
        token:
          type: string
          title: token
        addresses:
          type: array
          items:
            type: string
          title: addresses
          description: Of some nodes' APIs, for a client file.
      title: IssueCredentialResponse
      additionalProperties: false
    driftdesk.v1.IssueTokenRequest:
      type: object
      properties:
        user:
          type: string
          title: user
        tokenId:
          type: string
          title: token_id
        name:
          type: string
          title: name
          description: One desktop. Empty means all the user's.
        plan:
          type: boolean
          title: plan
          description: 'With no name: issue nothing, and only answer with the desktops, to each of which the caller then sends a bound order.'
        endorsement:
          type: string
          title: endorsement
          format: byte
          description: 'In a signed call: the admin''s signature of the user and the ID, without which no other site believes in the token.'
        tellAll:
          type: boolean
          title: tell_all
          description: 'With a name: a site did not answer the plan, so all are to be told of the token.'
        seen:
          type: string
          title: seen
          description: Only with a name.
        all:
          type: boolean
          title: all
          description: This must be set to leave name empty.
        handedOn:
          type: boolean
          title: handed_on
          description: The caller has not made the token, but has it from a desktop's list. So it needs the endorsement that it has there.
      title: IssueTokenRequest
      additionalProperties: false
    driftdesk.v1.IssueTokenResponse:
      type: object
      properties:
        token:
          title: token
          $ref: '#/components/schemas/driftdesk.v1.Token'
        addresses:
          type: array
          items:
            type: string
          title: addresses
          description: A few nodes' API addresses, for the user's client file.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
          description: The token opens desktops at these only once they have heard of it.
        revisions:
          type: object
          title: revisions
          additionalProperties:
            type: string
            title: value
          description: For a plan, the revision of each desktop, by its name.
        page:
          type: string
          title: page
          description: The address of the users' page, if the cluster serves one.
      title: IssueTokenResponse
      additionalProperties: false
    driftdesk.v1.IssueTokenResponse.RevisionsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: RevisionsEntry
      additionalProperties: false
    driftdesk.v1.JoinClusterRequest:
      type: object
      properties:
        address:
          type: string
          title: address
        api:
          type: string
          title: api
        tlsKey:
          type: string
          title: tls_key
          format: byte
          description: 'Public keys: P-256 in PKIX form, and X25519.'
        datagramKey:
          type: string
          title: datagram_key
          format: byte
        protocol:
          type: integer
          title: protocol
          description: The version of the protocol between nodes that its release speaks.
      title: JoinClusterRequest
      additionalProperties: false
    driftdesk.v1.JoinClusterResponse:
      type: object
      properties:
        certificate:
          type: string
          title: certificate
          format: byte
          description: DER.
        roster:
          type: array
          items:
            type: string
            format: byte
          title: roster
          description: The roster's signed entries.
      title: JoinClusterResponse
      additionalProperties: false
    driftdesk.v1.KeptOut:
      type: object
      title: KeptOut
      additionalProperties: false
      description: 'A detail of an UNAVAILABLE error: the desktop''s site answers, and lets no user in for now. The message says why.'
    driftdesk.v1.Lack:
      type: object
      properties:
        layer:
          type: string
          title: layer
        nodes:
          type: array
          items:
            type: string
          title: nodes
        wholeSite:
          type: boolean
          title: whole_site
          description: No node of the site that answered has it, so it would have to cross the uplink.
      title: Lack
      additionalProperties: false
    driftdesk.v1.LatestSnapshot:
      type: object
      properties:
        desktopId:
          type: string
          title: desktop_id
        snapshot:
          title: snapshot
          $ref: '#/components/schemas/driftdesk.v1.Snapshot'
        serial:
          type:
            - integer
            - string
          title: serial
          format: int64
          description: Rises with each snapshot of the desktop, whatever the clocks say.
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
          description: That of its last write.
        root:
          type: string
          title: root
          description: As in Checkpoint.
      title: LatestSnapshot
      additionalProperties: false
      description: The newest that one node has of one desktop.
    driftdesk.v1.LayerCheck:
      type: object
      properties:
        node:
          type: string
          title: node
        layer:
          type: string
          title: layer
        state:
          title: state
          $ref: '#/components/schemas/driftdesk.v1.LayerState'
        sizeBytes:
          type:
            - integer
            - string
          title: size_bytes
          format: int64
        problem:
          type: string
          title: problem
          description: What was wrong, and why it still is.
      title: LayerCheck
      additionalProperties: false
    driftdesk.v1.LayerState:
      type: string
      title: LayerState
      enum:
        - LAYER_STATE_UNSPECIFIED
        - LAYER_STATE_GOOD
        - LAYER_STATE_REPAIRED
        - LAYER_STATE_BAD
        - LAYER_STATE_ABSENT
    driftdesk.v1.LinkDemand:
      type: object
      properties:
        dueBytes:
          type:
            - integer
            - string
          title: due_bytes
          format: int64
          description: 'The least that must cross for all the moves: what their standbys lack, and what changes until they are asked for.'
        by:
          title: by
          description: When the last of them is due, and what the link can carry until then while any of their desktops is at its end.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        roomBytes:
          type:
            - integer
            - string
          title: room_bytes
          format: int64
      title: LinkDemand
      additionalProperties: false
    driftdesk.v1.LinkLoad:
      type: object
      properties:
        capacity:
          type:
            - integer
            - string
          title: capacity
          format: int64
          description: As it is now thought to be.
        moves:
          type:
            - integer
            - string
          title: moves
          format: int64
          description: Layers count as moves.
        copyingAhead:
          type:
            - integer
            - string
          title: copying_ahead
          format: int64
        users:
          type:
            - integer
            - string
          title: users
          format: int64
          description: What is set aside for users' connections.
        fromSites:
          type: object
          title: from_sites
          additionalProperties:
            type:
              - integer
              - string
            title: value
            format: int64
          description: For what comes in, the total from each other site.
      title: LinkLoad
      additionalProperties: false
      description: All in bytes a second, over about the last second. The datagrams that end a move are not counted.
    driftdesk.v1.LinkLoad.FromSitesEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type:
            - integer
            - string
          title: value
          format: int64
      title: FromSitesEntry
      additionalProperties: false
    driftdesk.v1.LinkReport:
      type: object
      properties:
        site:
          type: string
          title: site
        direction:
          type: string
          title: direction
          description: '"in" or "out".'
        moves:
          title: moves
          description: Those to the site, or those from it.
          $ref: '#/components/schemas/driftdesk.v1.MoveFigures'
        use:
          title: use
          $ref: '#/components/schemas/driftdesk.v1.LinkUse'
        madeLate:
          type: integer
          title: made_late
          description: The late moves that this link limited, and that lost more time to queueing and sending than to anything that held them.
        moveSeries:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: move_series
          description: In bytes a second.
        copyAheadSeries:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: copy_ahead_series
        userSeries:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: user_series
        neededCapacity:
          type:
            - integer
            - string
          title: needed_capacity
          format: int64
          description: |-
            The least capacity that would have carried what its moves sent by their due times, with no other traffic.
             Zero unless it made moves late, and while an overdue move is in flight.
      title: LinkReport
      additionalProperties: false
      description: One direction of a site's uplink.
    driftdesk.v1.LinkUse:
      type: object
      properties:
        moveBytes:
          type:
            - integer
            - string
          title: move_bytes
          format: int64
        copyAheadBytes:
          type:
            - integer
            - string
          title: copy_ahead_bytes
          format: int64
        userBytes:
          type:
            - integer
            - string
          title: user_bytes
          format: int64
        capacity:
          type:
            - integer
            - string
          title: capacity
          format: int64
          description: In bytes a second, as last estimated. A report gives the median while it was full, if it was. Zero if the link was idle throughout.
        full:
          title: full
          description: For how long it carried over four fifths of that.
          $ref: '#/components/schemas/google.protobuf.Duration'
        longestQueue:
          type: integer
          title: longest_queue
          description: The most moves that had bytes to send at once.
      title: LinkUse
      additionalProperties: false
      description: What one direction of an uplink carried in some time.
    driftdesk.v1.ListCheckpointsRequest:
      type: object
      properties:
        names:
          type: array
          items:
            type: string
          title: names
      title: ListCheckpointsRequest
      additionalProperties: false
    driftdesk.v1.ListCheckpointsResponse:
      type: object
      properties:
        checkpoints:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Checkpoint'
          title: checkpoints
        snapshots:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.LatestSnapshot'
          title: snapshots
      title: ListCheckpointsResponse
      additionalProperties: false
    driftdesk.v1.ListCredentialsRequest:
      type: object
      title: ListCredentialsRequest
      additionalProperties: false
    driftdesk.v1.ListCredentialsResponse:
      type: object
      properties:
        credentials:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Credential'
          title: credentials
      title: ListCredentialsResponse
      additionalProperties: false
    driftdesk.v1.ListDeletedRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means every site.
      title: ListDeletedRequest
      additionalProperties: false
    driftdesk.v1.ListDeletedResponse:
      type: object
      properties:
        desktops:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Desktop'
          title: desktops
        waiting:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Erasure'
          title: waiting
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        setAside:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.AsideCopy'
          title: set_aside
          description: No erasure reaches some of these, such as one that a node cannot tell to be of an erased desktop.
      title: ListDeletedResponse
      additionalProperties: false
    driftdesk.v1.ListDesktopsRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means every site.
        user:
          type: string
          title: user
          description: If set, only this user's.
        namesOnly:
          type: boolean
          title: names_only
          description: Leaves out all but each desktop's name, user and epoch.
        withDeleted:
          type: boolean
          title: with_deleted
          description: Adds those that are deleted and can be restored.
        name:
          type: string
          title: name
          description: If set, only the desktop of this name.
        anyCase:
          type: boolean
          title: any_case
          description: Matches user and name in any letter case.
        withTokens:
          type: boolean
          title: with_tokens
          description: Adds the tokens in the sites' records of the user, or of all users.
        brief:
          type: boolean
          title: brief
          description: |-
            Leaves out all but each desktop's name, state, site, host, epoch, memory, image, user, guest, pin, trouble and pending move.
             That is far quicker among many sites, and one that gives no sign of life is named within a second.
        names:
          type: array
          items:
            type: string
          title: names
          description: For nodes. If there are any, only the desktops of these names.
      title: ListDesktopsRequest
      additionalProperties: false
    driftdesk.v1.ListDesktopsResponse:
      type: object
      properties:
        desktops:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Desktop'
          title: desktops
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        tokens:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Token'
          title: tokens
          description: Whether or not a desktop lists them, and without their desktops. ListTokens has both.
        userSites:
          type: object
          title: user_sites
          additionalProperties:
            type:
              - integer
              - string
            title: value
            format: int64
          description: 'With user and with_tokens: where other sites last heard that a desktop keeps the name, and for which generation.'
        userGeneration:
          type:
            - integer
            - string
          title: user_generation
          format: int64
          description: 'With user and with_tokens: the latest generation of that name.'
        departed:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Desktop'
          title: departed
          description: The name, user and epoch of those that have lately left a site, and where each went. Nodes tell each other.
        userSequels:
          type: object
          title: user_sequels
          additionalProperties:
            type:
              - integer
              - string
            title: value
            format: int64
          description: The persons of that name who have turned out to be an earlier one. A person is a generation divided by 1000.
      title: ListDesktopsResponse
      additionalProperties: false
    driftdesk.v1.ListDesktopsResponse.UserSequelsEntry:
      type: object
      properties:
        key:
          type:
            - integer
            - string
          title: key
          format: int64
        value:
          type:
            - integer
            - string
          title: value
          format: int64
      title: UserSequelsEntry
      additionalProperties: false
    driftdesk.v1.ListDesktopsResponse.UserSitesEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type:
            - integer
            - string
          title: value
          format: int64
      title: UserSitesEntry
      additionalProperties: false
    driftdesk.v1.ListDrainsRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means every site.
        thisNode:
          type: boolean
          title: this_node
          description: Answer only for the node that takes the call, and with no drains.
      title: ListDrainsRequest
      additionalProperties: false
    driftdesk.v1.ListDrainsResponse:
      type: object
      properties:
        drains:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Drain'
          title: drains
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        unsafeCopies:
          type: integer
          title: unsafe_copies
          description: How many copies of desktops' memory the site might lose if the node that takes the call stopped now.
        unsafeSnapshots:
          type: integer
          title: unsafe_snapshots
          description: Of how many desktops that node has snapshots to hand over.
        unsafeDesktops:
          type: array
          items:
            type: string
          title: unsafe_desktops
          description: Their names, each with what holds it up if that is known.
        flows:
          type: integer
          title: flows
          description: How many of guests' outward flows that node holds.
        verifying:
          type: boolean
          title: verifying
          description: It has yet to verify the memory of a move that left it.
      title: ListDrainsResponse
      additionalProperties: false
    driftdesk.v1.ListEventsRequest:
      type: object
      properties:
        site:
          type: string
          title: site
        subject:
          type: string
          title: subject
        by:
          type: string
          title: by
        action:
          type: string
          title: action
          description: A whole action, or its noun.
        since:
          title: since
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          description: Only events before it.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        limit:
          type: integer
          title: limit
          description: At most 10000. Zero means 50.
        query:
          type: string
          title: query
          description: Words, each of which must be part of the site, who asked, the action, the subject or the detail. Case is ignored. At most 200 bytes.
      title: ListEventsRequest
      additionalProperties: false
      description: A field that is not set matches every event.
    driftdesk.v1.ListEventsResponse:
      type: object
      properties:
        events:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Event'
          title: events
        more:
          type: boolean
          title: more
          description: The limit left earlier ones out.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        staleSites:
          type: array
          items:
            type: string
          title: stale_sites
          description: These answered without a quorum, so their latest events may be missing.
      title: ListEventsResponse
      additionalProperties: false
    driftdesk.v1.ListGatewaysRequest:
      type: object
      properties:
        name:
          type: string
          title: name
      title: ListGatewaysRequest
      additionalProperties: false
    driftdesk.v1.ListGatewaysResponse:
      type: object
      properties:
        gateways:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Gateway'
          title: gateways
      title: ListGatewaysResponse
      additionalProperties: false
    driftdesk.v1.ListHoldingsRequest:
      type: object
      properties:
        desktops:
          type: array
          items:
            type: string
          title: desktops
          description: Empty means all.
      title: ListHoldingsRequest
      additionalProperties: false
    driftdesk.v1.ListHoldingsResponse:
      type: object
      properties:
        holdings:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Holdings'
          title: holdings
        hostedIds:
          type: array
          items:
            type: string
          title: hosted_ids
          description: The IDs of those of the named desktops that the node hosts.
        drained:
          type: boolean
          title: drained
          description: The node's site is drained, so it may be closed next.
      title: ListHoldingsResponse
      additionalProperties: false
    driftdesk.v1.ListImagesRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means every site.
      title: ListImagesRequest
      additionalProperties: false
    driftdesk.v1.ListImagesResponse:
      type: object
      properties:
        images:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Image'
          title: images
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
      title: ListImagesResponse
      additionalProperties: false
    driftdesk.v1.ListLayersRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means the site of the node that takes the call.
        thisNode:
          type: boolean
          title: this_node
          description: Answer only with the layers of the node that takes the call.
      title: ListLayersRequest
      additionalProperties: false
    driftdesk.v1.ListLayersResponse:
      type: object
      properties:
        holdings:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.ListLayersResponse.Holding'
          title: holdings
        uses:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.ListLayersResponse.Use'
          title: uses
        unreachableNodes:
          type: array
          items:
            type: string
          title: unreachable_nodes
        unobtainable:
          type: array
          items:
            type: string
          title: unobtainable
          description: 'With this_node: the layers of its site''s images that the site lacks, and that this node has tried for and no later porter will.'
        drained:
          type: boolean
          title: drained
          description: The site is drained, and may soon be switched off.
      title: ListLayersResponse
      additionalProperties: false
    driftdesk.v1.ListLayersResponse.Holding:
      type: object
      properties:
        node:
          type: string
          title: node
        layers:
          type: array
          items:
            type: string
          title: layers
          description: Those for which it has a file that is not known to be corrupt.
      title: Holding
      additionalProperties: false
    driftdesk.v1.ListLayersResponse.Use:
      type: object
      properties:
        image:
          title: image
          $ref: '#/components/schemas/driftdesk.v1.Image'
        named:
          type: boolean
          title: named
        desktops:
          type: integer
          title: desktops
        private:
          type: boolean
          title: private
          description: Its top layer is an imported desktop's own.
        deleted:
          type: integer
          title: deleted
          description: How many of those desktops are deleted.
      title: Use
      additionalProperties: false
    driftdesk.v1.ListLostDesktopsRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means every site that has been declared lost.
        asIfLost:
          type: boolean
          title: as_if_lost
          description: The site need not have been declared lost. The answer is then what other sites could bring back if it were.
      title: ListLostDesktopsRequest
      additionalProperties: false
    driftdesk.v1.ListLostDesktopsResponse:
      type: object
      properties:
        desktops:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.LostDesktop'
          title: desktops
          description: By name.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        lostSites:
          type: array
          items:
            type: string
          title: lost_sites
          description: Those that have been declared lost.
        refusal:
          type: string
          title: refusal
          description: Why no desktop can be recovered now or within about a minute, if none can, and what to do.
      title: ListLostDesktopsResponse
      additionalProperties: false
    driftdesk.v1.ListMembersRequest:
      type: object
      title: ListMembersRequest
      additionalProperties: false
    driftdesk.v1.ListMembersResponse:
      type: object
      properties:
        members:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Member'
          title: members
      title: ListMembersResponse
      additionalProperties: false
    driftdesk.v1.ListMovesRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Only those to or from this site.
        desktop:
          type: string
          title: desktop
        user:
          type: string
          title: user
        since:
          title: since
          description: Only those requested from then on, and before until.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        late:
          type: boolean
          title: late
        inFlight:
          type: boolean
          title: in_flight
        slowest:
          type: boolean
          title: slowest
          description: Those that took longest come first, and not those requested last.
        limit:
          type: integer
          title: limit
          description: At most 10000. Zero means 50.
        thisNode:
          type: boolean
          title: this_node
          description: Answer only with the moves that the node that takes the call is sending.
        thisSite:
          type: boolean
          title: this_site
          description: Answer only from the ledger of the node that takes the call, with all that match if there is no limit.
        withTraffic:
          type: boolean
          title: with_traffic
          description: 'With this_site: add the uplink''s traffic between since and until.'
      title: ListMovesRequest
      additionalProperties: false
      description: A field that is not set matches every move.
    driftdesk.v1.ListMovesResponse:
      type: object
      properties:
        moves:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Move'
          title: moves
          description: They have no rounds or checksums.
        more:
          type: boolean
          title: more
          description: The limit left some out.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        truncatedSites:
          type: array
          items:
            type: string
          title: truncated_sites
          description: The histories of these no longer reach back to since.
        traffic:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Traffic'
          title: traffic
        lostSites:
          type: array
          items:
            type: string
          title: lost_sites
          description: These were declared lost after since, or may have been. The moves that ended there are missing for good.
      title: ListMovesResponse
      additionalProperties: false
    driftdesk.v1.ListOwnDesktopsRequest:
      type: object
      title: ListOwnDesktopsRequest
      additionalProperties: false
    driftdesk.v1.ListOwnDesktopsResponse:
      type: object
      properties:
        desktops:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Desktop'
          title: desktops
          description: With only their names and users.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        sites:
          type: array
          items:
            type: string
          title: sites
          description: All that the cluster has, but for lost ones.
        issued:
          type: boolean
          title: issued
          description: Some site's record of a user has the token. Nodes tell each other this, to know a user whose desktop is lost from a stranger.
      title: ListOwnDesktopsResponse
      additionalProperties: false
    driftdesk.v1.ListSettingsRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means every site.
      title: ListSettingsRequest
      additionalProperties: false
    driftdesk.v1.ListSettingsResponse:
      type: object
      properties:
        sites:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.SiteSettings'
          title: sites
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
          description: These include the sites that have yet to be upgraded.
      title: ListSettingsResponse
      additionalProperties: false
    driftdesk.v1.ListSightingsRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: The site that is asked.
        atSites:
          type: array
          items:
            type: string
          title: at_sites
          description: The sites in question. Without names, the desktops that it last heard to be there are listed.
        names:
          type: array
          items:
            type: string
          title: names
      title: ListSightingsRequest
      additionalProperties: false
    driftdesk.v1.ListSightingsResponse:
      type: object
      properties:
        sightings:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Sighting'
          title: sightings
      title: ListSightingsResponse
      additionalProperties: false
    driftdesk.v1.ListSnapshotsRequest:
      type: object
      properties:
        name:
          type: string
          title: name
      title: ListSnapshotsRequest
      additionalProperties: false
    driftdesk.v1.ListSnapshotsResponse:
      type: object
      properties:
        snapshots:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Snapshot'
          title: snapshots
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
          description: Which may have more.
        bytes:
          type:
            - integer
            - string
          title: bytes
          format: int64
          description: The most that they take on any node, beside the disk.
        hostless:
          type: string
          title: hostless
          description: Why the desktop's host has not answered, if it has not.
        desktopId:
          type: string
          title: desktop_id
        damagedNodes:
          type: array
          items:
            type: string
          title: damaged_nodes
          description: Those whose copies are being replaced.
        drainedSites:
          type: array
          items:
            type: string
          title: drained_sites
          description: Those of their sites that are drained.
      title: ListSnapshotsResponse
      additionalProperties: false
    driftdesk.v1.ListStandbysRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        thisSite:
          type: boolean
          title: this_site
          description: Answer only with what the site of the node that takes the call holds.
      title: ListStandbysRequest
      additionalProperties: false
    driftdesk.v1.ListStandbysResponse:
      type: object
      properties:
        standbys:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Standby'
          title: standbys
        obstacle:
          type: string
          title: obstacle
          description: Why the desktop could not move to the site now.
        noCopyAhead:
          type: boolean
          title: no_copy_ahead
        content:
          title: content
          description: What the keeper holds. Unset if there is no standby, or the keeper's release does not say.
          $ref: '#/components/schemas/driftdesk.v1.StandbyContent'
      title: ListStandbysResponse
      additionalProperties: false
    driftdesk.v1.ListTokensRequest:
      type: object
      properties:
        user:
          type: string
          title: user
          description: Empty means every user.
      title: ListTokensRequest
      additionalProperties: false
    driftdesk.v1.ListTokensResponse:
      type: object
      properties:
        tokens:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Token'
          title: tokens
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
      title: ListTokensResponse
      additionalProperties: false
    driftdesk.v1.LostDesktop:
      type: object
      properties:
        name:
          type: string
          title: name
        id:
          type: string
          title: id
          description: Tells it from other desktops of the name.
        site:
          type: string
          title: site
          description: The site that owned it in the latest epoch that is known.
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        standbySites:
          type: array
          items:
            type: string
          title: standby_sites
          description: The sites that hold a standby of it.
        checkpoints:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Checkpoint'
          title: checkpoints
          description: The best first. With none, the desktop cannot be recovered.
        deletedEpoch:
          type:
            - integer
            - string
          title: deleted_epoch
          format: int64
          description: Of its latest deletion that is known, if any. From an earlier checkpoint it comes back deleted.
        lacksLayers:
          type: boolean
          title: lacks_layers
          description: No node that answers has one of the layers under its disk, so it cannot be recovered for now.
        asideNodes:
          type: array
          items:
            type: string
          title: aside_nodes
          description: The nodes that have set a copy of its disk aside, which may be later than any checkpoint. It cannot be discarded while there are any.
        absentNodes:
          type: array
          items:
            type: string
          title: absent_nodes
          description: The nodes that are away from the site whose ledger has forgotten it, and may have its disk. The same holds for these.
        snapshot:
          title: snapshot
          description: The latest that a node which answers has, if any. Only a plan has it.
          $ref: '#/components/schemas/driftdesk.v1.Snapshot'
        unheardNodes:
          type: array
          items:
            type: string
          title: unheard_nodes
          description: The nodes that did not answer, and may have a later checkpoint or snapshot.
      title: LostDesktop
      additionalProperties: false
    driftdesk.v1.MeasureRushRequest:
      type: object
      properties:
        thisSite:
          type: boolean
          title: this_site
          description: Answer only for the site of the node that takes the call, or only with the desktops that it hosts.
        thisNode:
          type: boolean
          title: this_node
      title: MeasureRushRequest
      additionalProperties: false
    driftdesk.v1.MeasureRushResponse:
      type: object
      properties:
        time:
          title: time
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        timeScale:
          type: number
          title: time_scale
          format: double
        dueWithin:
          title: due_within
          $ref: '#/components/schemas/google.protobuf.Duration'
        sites:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.SiteMeasures'
          title: sites
        desktops:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.DesktopMeasures'
          title: desktops
          description: In order of name.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        lostSites:
          type: array
          items:
            type: string
          title: lost_sites
          description: All that have been declared lost.
        slowRoutes:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.SlowRoute'
          title: slow_routes
      title: MeasureRushResponse
      additionalProperties: false
    driftdesk.v1.Member:
      type: object
      properties:
        name:
          type: string
          title: name
          description: SITE/NAME.
        address:
          type: string
          title: address
          description: HOST:PORT, for other nodes and for clients.
        api:
          type: string
          title: api
        state:
          title: state
          $ref: '#/components/schemas/driftdesk.v1.MemberState'
        signer:
          type: boolean
          title: signer
          description: It has held the cluster's key.
        joined:
          title: joined
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        invitedBy:
          type: string
          title: invited_by
        removedBy:
          type: string
          title: removed_by
        protocol:
          type: integer
          title: protocol
          description: The protocol version that the answering node last heard it speak, or 0.
      title: Member
      additionalProperties: false
    driftdesk.v1.MemberState:
      type: string
      title: MemberState
      enum:
        - MEMBER_STATE_UNSPECIFIED
        - MEMBER_STATE_FORMING
        - MEMBER_STATE_MEMBER
        - MEMBER_STATE_REMOVED
    driftdesk.v1.Move:
      type: object
      properties:
        id:
          type: string
          title: id
        desktop:
          type: string
          title: desktop
        from:
          type: string
          title: from
          description: Sites.
        to:
          type: string
          title: to
        toNode:
          type: string
          title: to_node
          description: Set when the request named a node.
        state:
          title: state
          $ref: '#/components/schemas/driftdesk.v1.MoveState'
        reason:
          type: string
          title: reason
          description: Why it was refused or failed, or what last held it up.
        requested:
          title: requested
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        ended:
          title: ended
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        round:
          type: integer
          title: round
        bytesLeft:
          type:
            - integer
            - string
          title: bytes_left
          format: int64
          description: Memory and disk that the destination still lacks, before encoding.
        bytesSent:
          type:
            - integer
            - string
          title: bytes_sent
          format: int64
          description: Sent for this move, after encoding.
        dirtyBytesPerSecond:
          type:
            - integer
            - string
          title: dirty_bytes_per_second
          format: int64
        linkBytesPerSecond:
          type:
            - integer
            - string
          title: link_bytes_per_second
          format: int64
        forecastFreeze:
          title: forecast_freeze
          $ref: '#/components/schemas/google.protobuf.Duration'
        attempts:
          type: integer
          title: attempts
          description: Attempts that paused the desktop, abandoned ones included.
        freeze:
          title: freeze
          description: Of the attempt that arrived.
          $ref: '#/components/schemas/google.protobuf.Duration'
        source:
          title: source
          $ref: '#/components/schemas/driftdesk.v1.Checksums'
        destination:
          title: destination
          $ref: '#/components/schemas/driftdesk.v1.Checksums'
        sourceReplicas:
          type: array
          items:
            type: string
          title: source_replicas
          description: The nodes at the two ends, once chosen. Each list has the host first.
        destinationReplicas:
          type: array
          items:
            type: string
          title: destination_replicas
        movesAhead:
          type: integer
          title: moves_ahead
          description: How many moves are ahead of it on its two uplinks.
        forecastArrival:
          title: forecast_arrival
          description: How long it should still take.
          $ref: '#/components/schemas/google.protobuf.Duration'
        byUser:
          type: boolean
          title: by_user
          description: The desktop's user asked for it, and not an operator.
        by:
          type: string
          title: by
          description: Who asked for it, if that is known. Only a Desktop's moves have it, and a user is not shown operators' names.
        rounds:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Round'
          title: rounds
          description: At most 20, with the first and the last. Only a desktop's four latest moves keep them.
        lastDeltaBytes:
          type:
            - integer
            - string
          title: last_delta_bytes
          format: int64
          description: What the destination lacked when the desktop paused, before encoding.
        wholeBytes:
          type:
            - integer
            - string
          title: whole_bytes
          format: int64
          description: What one plain copy of the memory and the overlay would have sent.
        bytesSaved:
          type:
            - integer
            - string
          title: bytes_saved
          format: int64
          description: What other images than the desktop's own supplied to the move and to the copying ahead for it, before compression. It is set once the move has ended.
        reboot:
          title: reboot
          description: Set if the desktop rebooted while the move was under way, and so lost its memory.
          $ref: '#/components/schemas/driftdesk.v1.Stall'
        user:
          type: string
          title: user
          description: The desktop's user, if it has one.
        took:
          title: took
          description: From its request to its end, or until now. WatchMove leaves this and the next out until the move has ended.
          $ref: '#/components/schemas/google.protobuf.Duration'
        timeSpent:
          title: time_spent
          description: Unset if its host did not say, as of a move that a later request replaced.
          $ref: '#/components/schemas/driftdesk.v1.TimeSpent'
        punctuality:
          title: punctuality
          $ref: '#/components/schemas/driftdesk.v1.Punctuality'
        inDoubt:
          type: boolean
          title: in_doubt
          description: 'With CUTOVER: the source has not heard the outcome. The move may have arrived, and its destination may have said so.'
        fullyHashed:
          type: boolean
          title: fully_hashed
          description: The source's checksum stands for all of the memory, read with no trust in a tracker. The command line also sets it from GetFullHash.
        kind:
          title: kind
          $ref: '#/components/schemas/driftdesk.v1.MoveKind'
        figuresUnknown:
          type: boolean
          title: figures_unknown
          description: It was ended by something other than its sender, which has not given its figures. So round and bytes_sent are unknown, and not zero.
      title: Move
      additionalProperties: false
    driftdesk.v1.MoveFigures:
      type: object
      properties:
        onTime:
          type: integer
          title: on_time
        late:
          type: integer
          title: late
        onTimePercent:
          type:
            - number
            - "null"
          title: on_time_percent
          format: double
          description: Of on_time and late together. Unset if there are none.
        refusedOrFailed:
          type: integer
          title: refused_or_failed
          description: Of the late ones, those that were refused or failed, and those that are still in flight.
        overdue:
          type: integer
          title: overdue
        uncounted:
          type: integer
          title: uncounted
          description: See PUNCTUALITY_UNSPECIFIED. It leaves out moves ahead and their corrections.
        wait:
          title: wait
          description: Of those that count and have arrived.
          $ref: '#/components/schemas/driftdesk.v1.Spread'
        freeze:
          title: freeze
          $ref: '#/components/schemas/driftdesk.v1.Spread'
        bytesSent:
          type:
            - integer
            - string
          title: bytes_sent
          format: int64
        bytesSaved:
          type:
            - integer
            - string
          title: bytes_saved
          format: int64
          description: As in Move, for all that have arrived.
        timeSpent:
          title: time_spent
          description: Summed over those that count, with the link and the cause that took the most.
          $ref: '#/components/schemas/driftdesk.v1.TimeSpent'
        movedAhead:
          type: integer
          title: moved_ahead
          description: The moves ahead that arrived, and the two ways in which such a guess is settled. See MoveKind.
        found:
          type: integer
          title: found
        wrongGuesses:
          type: integer
          title: wrong_guesses
      title: MoveFigures
      additionalProperties: false
    driftdesk.v1.MoveKind:
      type: string
      title: MoveKind
      enum:
        - MOVE_KIND_UNSPECIFIED
        - MOVE_KIND_AHEAD
        - MOVE_KIND_FOUND
        - MOVE_KIND_CORRECTION
        - MOVE_KIND_RETREAT
      description: What a move is to its desktop's user.
    driftdesk.v1.MoveState:
      type: string
      title: MoveState
      enum:
        - MOVE_STATE_UNSPECIFIED
        - MOVE_STATE_WAITING
        - MOVE_STATE_COPYING
        - MOVE_STATE_CUTOVER
        - MOVE_STATE_ARRIVED
        - MOVE_STATE_REFUSED
        - MOVE_STATE_FAILED
        - MOVE_STATE_CANCELLED
        - MOVE_STATE_SUPERSEDED
        - MOVE_STATE_SKIPPED
    driftdesk.v1.Node:
      type: object
      properties:
        name:
          type: string
          title: name
          description: SITE/NAME.
        up:
          type: boolean
          title: up
        voter:
          type: boolean
          title: voter
        desktops:
          type: integer
          title: desktops
        memoryBytes:
          type:
            - integer
            - string
          title: memory_bytes
          format: int64
        memoryUsedBytes:
          type:
            - integer
            - string
          title: memory_used_bytes
          format: int64
        release:
          type: string
          title: release
          description: Of the daemon that last started there.
        draining:
          type: boolean
          title: draining
        lost:
          type: boolean
          title: lost
          description: Its site has declared it lost.
      title: Node
      additionalProperties: false
    driftdesk.v1.ObserveSiteRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means the site of the node that takes the call.
        thisNode:
          type: boolean
          title: this_node
          description: 'Answer with only what the node that takes the call knows by itself: the moves that it sends, and the load if it leads.'
      title: ObserveSiteRequest
      additionalProperties: false
    driftdesk.v1.ObserveSiteResponse:
      type: object
      properties:
        site:
          title: site
          $ref: '#/components/schemas/driftdesk.v1.Site'
        out:
          title: out
          description: The uplink's two directions. They are not set if the site's leader did not answer.
          $ref: '#/components/schemas/driftdesk.v1.LinkLoad'
        in:
          title: in
          $ref: '#/components/schemas/driftdesk.v1.LinkLoad'
        moves:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Move'
          title: moves
          description: Up to 12 in flight, those nearest their turn first, and then the 12 that ended last. They have no rounds or checksums.
      title: ObserveSiteResponse
      additionalProperties: false
    driftdesk.v1.OffsiteCopies:
      type: object
      properties:
        goal:
          title: goal
          description: The greatest age that one should have.
          $ref: '#/components/schemas/google.protobuf.Duration'
        noOtherSite:
          type: boolean
          title: no_other_site
          description: There can be none, and so none counts as missing the goal.
        copied:
          type: integer
          title: copied
        uncopied:
          type: integer
          title: uncopied
        fresh:
          type: integer
          title: fresh
          description: Those that are within a quarter of the goal.
        missingGoal:
          type: integer
          title: missing_goal
        oldest:
          title: oldest
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: OffsiteCopies
      additionalProperties: false
      description: The copies that other sites have of one site's disks. Deleted desktops that can be restored are counted too.
    driftdesk.v1.OffsiteCopy:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty if there is none.
        asOf:
          title: as_of
          description: It has every write from before then, and may have later ones.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        noneSince:
          title: none_since
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        missesGoal:
          type: boolean
          title: misses_goal
          description: It is older than the goal, or there has been none for an eighth of that.
      title: OffsiteCopy
      additionalProperties: false
      description: The copy of a desktop's disk at another site, as its own site knows it.
    driftdesk.v1.OffsiteReport:
      type: object
      properties:
        desktops:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.OffsiteReport.Entry'
          title: desktops
          description: Those with no copy first, and then the oldest.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        noOtherSite:
          type: boolean
          title: no_other_site
      title: OffsiteReport
      additionalProperties: false
      description: What 'offsite list' makes of ListDesktops and Status.
    driftdesk.v1.OffsiteReport.Entry:
      type: object
      properties:
        name:
          type: string
          title: name
        user:
          type: string
          title: user
        site:
          type: string
          title: site
        deleted:
          type: boolean
          title: deleted
        offsite:
          title: offsite
          $ref: '#/components/schemas/driftdesk.v1.OffsiteCopy'
        copyUnreachable:
          type: boolean
          title: copy_unreachable
          description: The copy's site does not answer.
      title: Entry
      additionalProperties: false
    driftdesk.v1.OpenDiskRequest:
      type: object
      properties:
        name:
          type: string
          title: name
          description: Only in the first message. A desktop, or DESKTOP@SNAPSHOT, which refuses writes.
        data:
          type: string
          title: data
          format: byte
        bookmark:
          type: string
          title: bookmark
          description: |-
            Only in the first message: the last that an earlier stream gave. A disk that has lost that write is refused.
             With one, a desktop that has fallen asleep since is woken.
        seen:
          type: string
          title: seen
          description: Only in the first message. It holds until the desktop is deleted or recovered.
      title: OpenDiskRequest
      additionalProperties: false
    driftdesk.v1.OpenDiskResponse:
      type: object
      properties:
        data:
          type: string
          title: data
          format: byte
        bookmark:
          type: string
          title: bookmark
          description: Names the latest acknowledged write as of the caller's last read or write.
      title: OpenDiskResponse
      additionalProperties: false
    driftdesk.v1.Outlook:
      type: object
      properties:
        trips:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.ExpectedTrip'
          title: trips
          description: Of the coming week, in order.
        goesAheadTo:
          type: string
          title: goes_ahead_to
          description: The site to which the desktop will move ahead of them, if any, and from when. It goes once its standby there is fresh.
        goesAhead:
          title: goes_ahead
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        staysBecause:
          type: string
          title: stays_because
          description: Why it may not do that now.
      title: Outlook
      additionalProperties: false
      description: What a desktop's host expects of its user.
    driftdesk.v1.Overtaken:
      type: object
      properties:
        risks:
          type: array
          items:
            type: string
          title: risks
          description: 'If the order''s plan has become worse: the risks of the plan that the error''s message shows.'
      title: Overtaken
      additionalProperties: false
      description: A detail of the error with which a late order is refused.
    driftdesk.v1.PauseMovesRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means every site.
        paused:
          type: boolean
          title: paused
          description: False resumes them.
        reason:
          type: string
          title: reason
          description: For other operators, and for users whose moves wait. At most 200 bytes.
        seen:
          type: string
          title: seen
        all:
          type: boolean
          title: all
          description: This must be set to leave site empty.
      title: PauseMovesRequest
      additionalProperties: false
    driftdesk.v1.PauseMovesResponse:
      type: object
      properties:
        sites:
          type: array
          items:
            type: string
          title: sites
          description: Those that have obeyed.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
      title: PauseMovesResponse
      additionalProperties: false
    driftdesk.v1.Pin:
      type: object
      properties:
        operator:
          type: string
          title: operator
        reason:
          type: string
          title: reason
        since:
          title: since
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: Pin
      additionalProperties: false
    driftdesk.v1.PinDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        pinned:
          type: boolean
          title: pinned
        reason:
          type: string
          title: reason
          description: For other operators. At most 200 bytes.
        seen:
          type: string
          title: seen
      title: PinDesktopRequest
      additionalProperties: false
    driftdesk.v1.PinDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
      title: PinDesktopResponse
      additionalProperties: false
    driftdesk.v1.PlanCopyRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        newName:
          type: string
          title: new_name
          description: The copy's.
      title: PlanCopyRequest
      additionalProperties: false
    driftdesk.v1.PlanCopyResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.LostDesktop'
      title: PlanCopyResponse
      additionalProperties: false
    driftdesk.v1.PrepareMoveRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        site:
          type: string
          title: site
        passing:
          type:
            - boolean
            - "null"
          title: passing
          description: |-
            The user is only coming closer to the site, and may pass it. Such a hint ends when the desktop arrives anywhere, or in 30 minutes.
             Any other lasts a day. If this is not set, it is true for a user's token and false for an operator.
        seen:
          type: string
          title: seen
      title: PrepareMoveRequest
      additionalProperties: false
    driftdesk.v1.PrepareMoveResponse:
      type: object
      title: PrepareMoveResponse
      additionalProperties: false
    driftdesk.v1.Punctuality:
      type: string
      title: Punctuality
      enum:
        - PUNCTUALITY_UNSPECIFIED
        - PUNCTUALITY_ON_TIME
        - PUNCTUALITY_LATE
      description: How a move counts in the on-time share.
    driftdesk.v1.PushImageRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        fromSite:
          type: string
          title: from_site
          description: The site whose image of that name is meant. It may be empty if all that have one agree.
        sites:
          type: array
          items:
            type: string
          title: sites
          description: Empty means every site.
        seen:
          type: string
          title: seen
        all:
          type: boolean
          title: all
          description: This must be set to leave sites empty.
      title: PushImageRequest
      additionalProperties: false
    driftdesk.v1.PushImageResponse:
      type: object
      properties:
        images:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Image'
          title: images
          description: One for each site that has recorded the rollout.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
      title: PushImageResponse
      additionalProperties: false
    driftdesk.v1.ReaddressNodeRequest:
      type: object
      properties:
        node:
          type: string
          title: node
          description: SITE/NAME.
        address:
          type: string
          title: address
          description: HOST:PORT, for other nodes and for clients.
        api:
          type: string
          title: api
        seen:
          type: string
          title: seen
      title: ReaddressNodeRequest
      additionalProperties: false
    driftdesk.v1.ReaddressNodeResponse:
      type: object
      title: ReaddressNodeResponse
      additionalProperties: false
    driftdesk.v1.Readiness:
      type: object
      properties:
        trips:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Readiness.Trip'
          title: trips
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        sites:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Readiness.Site'
          title: sites
          description: These count every trip, also those that a filter leaves out.
      title: Readiness
      additionalProperties: false
      description: What 'desktop ready' makes of ListDesktops and ListStandbys.
    driftdesk.v1.Readiness.Reason:
      type: object
      properties:
        reason:
          type: string
          title: reason
        desktops:
          type: integer
          title: desktops
      title: Reason
      additionalProperties: false
    driftdesk.v1.Readiness.Site:
      type: object
      properties:
        name:
          type: string
          title: name
        ready:
          type: integer
          title: ready
        notReady:
          type: integer
          title: not_ready
        bytesBehind:
          type:
            - integer
            - string
          title: bytes_behind
          format: int64
          description: What the standbys that have been compared lack, before encoding.
        reasons:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Readiness.Reason'
          title: reasons
          description: The commonest first.
        expected:
          type: number
          title: expected
          format: double
          description: 'The sums of the trips'' chances: of all, and of those that are not ready.'
        expectedNotReady:
          type: number
          title: expected_not_ready
          format: double
      title: Site
      additionalProperties: false
      description: The trips that lead to one site.
    driftdesk.v1.Readiness.Trip:
      type: object
      properties:
        desktop:
          type: string
          title: desktop
        from:
          type: string
          title: from
        standby:
          title: standby
          description: At the site that the trip leads to.
          $ref: '#/components/schemas/driftdesk.v1.Standby'
        ready:
          type: boolean
          title: ready
        reason:
          type: string
          title: reason
          description: Why it is not.
        expected:
          title: expected
          description: The user's trip that this is about, if one is expected.
          $ref: '#/components/schemas/driftdesk.v1.ExpectedTrip'
        alreadyThere:
          type: boolean
          title: already_there
          description: The desktop has gone there ahead of its user, and needs no standby.
      title: Trip
      additionalProperties: false
    driftdesk.v1.RebalanceSiteRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means the site of the node that takes the call.
      title: RebalanceSiteRequest
      additionalProperties: false
    driftdesk.v1.RebalanceSiteResponse:
      type: object
      title: RebalanceSiteResponse
      additionalProperties: false
    driftdesk.v1.RecordImageRequest:
      type: object
      properties:
        image:
          title: image
          $ref: '#/components/schemas/driftdesk.v1.Image'
        remove:
          type: boolean
          title: remove
          description: Takes the name away from the image's site, in place of pushing the image there.
        erase:
          type: boolean
          title: erase
          description: As in RemoveImageRequest.
        seen:
          type: string
          title: seen
      title: RecordImageRequest
      additionalProperties: false
    driftdesk.v1.RecordImageResponse:
      type: object
      title: RecordImageResponse
      additionalProperties: false
    driftdesk.v1.RecordPauseRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: The site that records it.
        forSites:
          type: array
          items:
            type: string
          title: for_sites
          description: The sites that the order is for. That one must go on telling any other until it confirms.
        paused:
          type: boolean
          title: paused
        reason:
          type: string
          title: reason
        issued:
          title: issued
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        seen:
          type: string
          title: seen
      title: RecordPauseRequest
      additionalProperties: false
    driftdesk.v1.RecordPauseResponse:
      type: object
      title: RecordPauseResponse
      additionalProperties: false
    driftdesk.v1.RecordRevocationRequest:
      type: object
      properties:
        site:
          type: string
          title: site
        user:
          type: string
          title: user
        tokenIds:
          type: array
          items:
            type: string
          title: token_ids
        before:
          title: before
          description: If set, also all that were issued to the user up to then.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        tellSites:
          type: array
          items:
            type: string
          title: tell_sites
          description: The sites that this one must go on telling until they confirm.
        sweep:
          type:
            - integer
            - string
          title: sweep
          format: int64
          description: Unless it is zero, a random ID under which those sites are to revoke every token of the user's that they had sweep_age ago.
        sweepAge:
          title: sweep_age
          $ref: '#/components/schemas/google.protobuf.Duration'
        successor:
          type:
            - integer
            - string
          title: successor
          format: int64
          description: 'With before: the users of that name have left, up to but not including this generation.'
        endorsements:
          type: object
          title: endorsements
          additionalProperties:
            type: string
            title: value
            format: byte
          description: Of token_ids, where the operator named only the user.
      title: RecordRevocationRequest
      additionalProperties: false
    driftdesk.v1.RecordRevocationRequest.EndorsementsEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
          format: byte
      title: EndorsementsEntry
      additionalProperties: false
    driftdesk.v1.RecordRevocationResponse:
      type: object
      properties:
        desktops:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Desktop'
          title: desktops
          description: The user's, at that site.
        leaseLeft:
          title: lease_left
          description: How long a node of the site that has not confirmed the revocation may still honour the tokens.
          $ref: '#/components/schemas/google.protobuf.Duration'
        tokens:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Token'
          title: tokens
          description: Those in the site's record of the user.
        removed:
          type: boolean
          title: removed
          description: The site has recorded the successor, which takes protocol version 5.
      title: RecordRevocationResponse
      additionalProperties: false
    driftdesk.v1.RecordSightingsRequest:
      type: object
      properties:
        site:
          type: string
          title: site
        sightings:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Sighting'
          title: sightings
      title: RecordSightingsRequest
      additionalProperties: false
    driftdesk.v1.RecordSightingsResponse:
      type: object
      title: RecordSightingsResponse
      additionalProperties: false
    driftdesk.v1.RecoverDesktopRequest:
      type: object
      properties:
        desktop:
          title: desktop
          description: As ListLostDesktops gave it. Its first checkpoint is used, or another with the same disk.
          $ref: '#/components/schemas/driftdesk.v1.LostDesktop'
        discard:
          type: boolean
          title: discard
          description: Erases its standbys and frees its name instead.
        onlySound:
          type: boolean
          title: only_sound
          description: Refuses a checkpoint that has a rotten block. Otherwise such a one is used if no node has it sound.
        otherUser:
          type: boolean
          title: other_user
          description: Allows a checkpoint that has an earlier_user, whose files the present one then gets.
      title: RecoverDesktopRequest
      additionalProperties: false
    driftdesk.v1.RecoverDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          description: Unset if it was discarded. It is stopped if it was so, or if its new host lacks the memory.
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
      title: RecoverDesktopResponse
      additionalProperties: false
    driftdesk.v1.RecoverSiteRequest:
      type: object
      properties:
        confirm:
          type: boolean
          title: confirm
          description: Without it, nothing changes and the response says what would.
        seen:
          type: string
          title: seen
          description: From GetRevision. The order is refused if it would give up more than the plan that this stands for.
        acceptedRisks:
          type: array
          items:
            type: string
          title: accepted_risks
          description: Those of the plan that was read. The order is refused if it would give up more, or with none, more than it names itself.
        notRestored:
          type: boolean
          title: not_restored
          description: Only ends the waits for silent nodes and sites that follow a restart, on the caller's word that no disk was put back. A helpdesk may.
        notLost:
          type: boolean
          title: not_lost
          description: |-
            Also lets the site go on for one lease with no word from the others, on the caller's word that none of those has declared it lost.
             It is refused unless each of them is known to wait out such a lease.
        othersWait:
          type: boolean
          title: others_wait
          description: As not_lost, on the stronger word that the others will recover none of this site's desktops until it is back in touch.
        anyPlan:
          type: boolean
          title: any_plan
          description: As in DeclareLostRequest.
      title: RecoverSiteRequest
      additionalProperties: false
    driftdesk.v1.RecoverSiteResponse:
      type: object
      properties:
        consequences:
          type: array
          items:
            type: string
          title: consequences
        risks:
          type: array
          items:
            type: string
          title: risks
          description: 'Without confirm: what the order gives up, in no particular form.'
      title: RecoverSiteResponse
      additionalProperties: false
    driftdesk.v1.Recoveries:
      type: object
      properties:
        recoveries:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Recoveries.Recovery'
          title: recoveries
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        plan:
          type: string
          title: plan
          description: The ID that '--plan' takes.
      title: Recoveries
      additionalProperties: false
      description: What 'desktop recover' makes of ListLostDesktops and RecoverDesktop.
    driftdesk.v1.Recoveries.Recovery:
      type: object
      properties:
        lost:
          title: lost
          $ref: '#/components/schemas/driftdesk.v1.LostDesktop'
        desktop:
          title: desktop
          description: Set once it has been recovered.
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
        discarded:
          type: boolean
          title: discarded
        error:
          type: string
          title: error
      title: Recovery
      additionalProperties: false
    driftdesk.v1.RemoveImageRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        site:
          type: string
          title: site
          description: Empty means every site.
        erase:
          type: boolean
          title: erase
          description: Erases its top layer at once, unless an image or a desktop uses that.
        seen:
          type: string
          title: seen
        all:
          type: boolean
          title: all
          description: This must be set to leave site empty.
      title: RemoveImageRequest
      additionalProperties: false
    driftdesk.v1.RemoveImageResponse:
      type: object
      properties:
        images:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Image'
          title: images
          description: One for each site that had the name.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
      title: RemoveImageResponse
      additionalProperties: false
    driftdesk.v1.ReportRushRequest:
      type: object
      properties:
        since:
          title: since
          description: Unset means 24 hours before until.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          description: Unset means now.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        site:
          type: string
          title: site
          description: Only the moves to or from this site, and only its link.
      title: ReportRushRequest
      additionalProperties: false
    driftdesk.v1.ReportRushResponse:
      type: object
      properties:
        since:
          title: since
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        dueWithin:
          title: due_within
          description: A move is on time if it arrives within this of its request.
          $ref: '#/components/schemas/google.protobuf.Duration'
        total:
          title: total
          $ref: '#/components/schemas/driftdesk.v1.MoveFigures'
        links:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.LinkReport'
          title: links
          description: 'Two for each site that answered: in, and then out.'
        slowest:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Move'
          title: slowest
          description: The ten that took longest, of those that count.
        seriesStart:
          title: series_start
          description: Series have one entry for each step from series_start on. They begin with the first move or traffic.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        step:
          title: step
          $ref: '#/components/schemas/google.protobuf.Duration'
        onTimeSeries:
          type: array
          items:
            type: integer
          title: on_time_series
          description: By the time of the request.
        lateSeries:
          type: array
          items:
            type: integer
          title: late_series
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
          description: Moves that ended at these, or are in flight from them, are missing.
        truncatedSites:
          type: array
          items:
            type: string
          title: truncated_sites
        lostSites:
          type: array
          items:
            type: string
          title: lost_sites
          description: As in ListMovesResponse.
      title: ReportRushResponse
      additionalProperties: false
    driftdesk.v1.RequestMoveRequest:
      type: object
      properties:
        id:
          type: string
          title: id
          description: Chosen by the caller, so that repeating the call does no harm.
        name:
          type: string
          title: name
        to:
          type: string
          title: to
          description: A site, or a node as SITE/NAME.
        following:
          type: boolean
          title: following
          description: The request only follows the caller's whereabouts, so a pin refuses or cancels it whoever the caller is.
        waited:
          title: waited
          description: For how long the user has already wanted this move, as behind a cut. The link's schedule counts up to two hours of it.
          $ref: '#/components/schemas/google.protobuf.Duration'
        seen:
          type: string
          title: seen
      title: RequestMoveRequest
      additionalProperties: false
    driftdesk.v1.RequestMoveResponse:
      type: object
      properties:
        move:
          title: move
          $ref: '#/components/schemas/driftdesk.v1.Move'
      title: RequestMoveResponse
      additionalProperties: false
    driftdesk.v1.RestartDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        seen:
          type: string
          title: seen
      title: RestartDesktopRequest
      additionalProperties: false
    driftdesk.v1.RestartDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
      title: RestartDesktopResponse
      additionalProperties: false
    driftdesk.v1.RestoreDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        seen:
          type: string
          title: seen
      title: RestoreDesktopRequest
      additionalProperties: false
    driftdesk.v1.RestoreDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
        notice:
          type: string
          title: notice
          description: Why it no longer has its user, if it does not.
      title: RestoreDesktopResponse
      additionalProperties: false
    driftdesk.v1.RevokeCredentialsRequest:
      type: object
      properties:
        operator:
          type: string
          title: operator
        id:
          type: string
          title: id
          description: Empty for all that the operator has.
        seen:
          type: string
          title: seen
        all:
          type: boolean
          title: all
          description: This must be set to leave id empty.
        hereOnly:
          type: boolean
          title: here_only
          description: Only the site of the node that takes the call refuses them. That needs no signer, and no revision.
      title: RevokeCredentialsRequest
      additionalProperties: false
    driftdesk.v1.RevokeCredentialsResponse:
      type: object
      properties:
        credentials:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Credential'
          title: credentials
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
          description: The sites of which most nodes have yet to confirm that they have heard.
        signedOut:
          type: boolean
          title: signed_out
          description: The operator's sign-ins have lost their role too.
      title: RevokeCredentialsResponse
      additionalProperties: false
    driftdesk.v1.RevokeTokensRequest:
      type: object
      properties:
        user:
          type: string
          title: user
        tokenId:
          type: string
          title: token_id
          description: Empty means every token that the user has been issued so far.
        left:
          type: boolean
          title: left
          description: 'With no token_id: the user has left, and their name means a newcomer from now on.'
        seen:
          type: string
          title: seen
        all:
          type: boolean
          title: all
          description: This must be set to leave token_id empty.
      title: RevokeTokensRequest
      additionalProperties: false
    driftdesk.v1.RevokeTokensResponse:
      type: object
      properties:
        tokens:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Token'
          title: tokens
          description: Those that it matched at the sites that answered.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
        removed:
          type: boolean
          title: removed
          description: 'With left: each site that answered has recorded that, so a recovery gives the user nothing back.'
      title: RevokeTokensResponse
      additionalProperties: false
    driftdesk.v1.RollBackDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        snapshot:
          type: string
          title: snapshot
        otherUser:
          type: boolean
          title: other_user
          description: An admin's word that the desktop's user may have the files of a snapshot from another's time.
        seen:
          type: string
          title: seen
      title: RollBackDesktopRequest
      additionalProperties: false
    driftdesk.v1.RollBackDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
        to:
          title: to
          $ref: '#/components/schemas/driftdesk.v1.Snapshot'
        undo:
          title: undo
          description: The disk as it was before.
          $ref: '#/components/schemas/driftdesk.v1.Snapshot'
      title: RollBackDesktopResponse
      additionalProperties: false
    driftdesk.v1.Round:
      type: object
      properties:
        number:
          type: integer
          title: number
        began:
          title: began
          description: Since the move was requested.
          $ref: '#/components/schemas/google.protobuf.Duration'
        bytesLeft:
          type:
            - integer
            - string
          title: bytes_left
          format: int64
          description: What the destination lacked then, before encoding.
      title: Round
      additionalProperties: false
    driftdesk.v1.SearchDesktopsRequest:
      type: object
      properties:
        query:
          type: string
          title: query
          description: Words, each of which must be part of the name, the user, the host or the image. Case is ignored. At most 200 bytes.
        site:
          type: string
          title: site
          description: Only those at this site.
        filter:
          title: filter
          $ref: '#/components/schemas/driftdesk.v1.DesktopFilter'
        after:
          type: string
          title: after
          description: The last name of the page before.
        limit:
          type: integer
          title: limit
          description: At most 200. Zero means 50.
        silentSites:
          type: array
          items:
            type: string
          title: silent_sites
          description: Sites that the caller knows to be silent, so that the call does not wait for them.
        thisSite:
          type: boolean
          title: this_site
          description: Answer only from the ledger of the node that takes the call.
        names:
          type: array
          items:
            type: string
          title: names
          description: With this_site, asks in place of all else where the site last heard of these desktops. At most 200.
      title: SearchDesktopsRequest
      additionalProperties: false
    driftdesk.v1.SearchDesktopsResponse:
      type: object
      properties:
        desktops:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.DesktopSummary'
          title: desktops
        matches:
          type: integer
          title: matches
          description: How many match on all pages, at the sites that answered.
        more:
          type: boolean
          title: more
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
      title: SearchDesktopsResponse
      additionalProperties: false
    driftdesk.v1.SetCommuteRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        homeSite:
          type: string
          title: home_site
        workSite:
          type: string
          title: work_site
        leavesHome:
          title: leaves_home
          description: When its user usually leaves each, as the time since midnight in UTC. They serve until its own trips have shown that.
          $ref: '#/components/schemas/google.protobuf.Duration'
        leavesWork:
          title: leaves_work
          $ref: '#/components/schemas/google.protobuf.Duration'
        usualDays:
          title: usual_days
          description: The days on which they usually go to work, by the date in UTC at leaves_home. Unset if that is not known.
          $ref: '#/components/schemas/driftdesk.v1.Weekdays'
        seen:
          type: string
          title: seen
      title: SetCommuteRequest
      additionalProperties: false
    driftdesk.v1.SetCommuteResponse:
      type: object
      properties:
        usualDays:
          title: usual_days
          description: As in the request, unless a node of protocol version 5 has dropped them.
          $ref: '#/components/schemas/driftdesk.v1.Weekdays'
      title: SetCommuteResponse
      additionalProperties: false
    driftdesk.v1.SetHardwareRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        memoryBytes:
          type:
            - integer
            - string
          title: memory_bytes
          format: int64
        cpus:
          type: integer
          title: cpus
          description: Only for a qemu guest.
        diskBytes:
          type:
            - integer
            - string
          title: disk_bytes
          format: int64
          description: Rounded up to whole blocks of 4 KiB, and no less than it is.
        processor:
          type: string
          title: processor
          description: Only for a qemu guest.
        outward:
          type:
            - boolean
            - "null"
          title: outward
          description: Whether a qemu guest may connect outwards. Unset leaves that as it is.
        sshKeys:
          type:
            - string
            - "null"
          title: ssh_keys
          description: A qemu guest's public SSH keys, a line each, and its user data. Both are for its present user alone. Unset leaves one as it is.
        userData:
          type:
            - string
            - "null"
          title: user_data
        seen:
          type: string
          title: seen
      title: SetHardwareRequest
      additionalProperties: false
      description: Each field that is zero leaves its part as it is.
    driftdesk.v1.SetHardwareResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
        notice:
          type: string
          title: notice
          description: What the caller may not expect of a desktop with so much memory.
      title: SetHardwareResponse
      additionalProperties: false
    driftdesk.v1.SetSettingRequest:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
          description: As ListSettings writes it. Give either this or unset.
        unset:
          type: boolean
          title: unset
        site:
          type: string
          title: site
          description: Empty means the cluster.
        seen:
          type: string
          title: seen
        all:
          type: boolean
          title: all
          description: This must be set to leave site empty.
      title: SetSettingRequest
      additionalProperties: false
    driftdesk.v1.SetSettingResponse:
      type: object
      properties:
        sites:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.SiteSettings'
          title: sites
          description: Those that have the order, with what they now go by.
        unreachableSites:
          type: array
          items:
            type: string
          title: unreachable_sites
      title: SetSettingResponse
      additionalProperties: false
    driftdesk.v1.SetSleepAfterRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        after:
          title: after
          description: For how long it must have had no connection, no open outward flow and no busy processor. From 1s to 30 days, or zero for never.
          $ref: '#/components/schemas/google.protobuf.Duration'
        seen:
          type: string
          title: seen
      title: SetSleepAfterRequest
      additionalProperties: false
    driftdesk.v1.SetSleepAfterResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
      title: SetSleepAfterResponse
      additionalProperties: false
    driftdesk.v1.SetUplinkRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means the site of the node that takes the call.
        mbit:
          type:
            - number
            - "null"
          title: mbit
          format: double
          description: The most that moves may use, each way. Zero goes back to uplink_mbit in the nodes' files.
        downlinkMbit:
          type:
            - number
            - "null"
          title: downlink_mbit
          format: double
          description: Another rate for the way in, until mbit is next set. Zero removes it.
        copyAhead:
          type:
            - boolean
            - "null"
          title: copy_ahead
        moveAhead:
          type:
            - boolean
            - "null"
          title: move_ahead
          description: Whether idle desktops may move ahead of their users, from the site and to it. That needs copy_ahead too.
        seen:
          type: string
          title: seen
      title: SetUplinkRequest
      additionalProperties: false
      description: A field that is not set stays as it is.
    driftdesk.v1.SetUplinkResponse:
      type: object
      properties:
        moveAhead:
          type:
            - boolean
            - "null"
          title: move_ahead
          description: Unset by a node of protocol version 5.
        mbit:
          type: number
          title: mbit
          format: double
          description: Outwards, and inwards. A site of protocol version 5 leaves the second out.
        downlinkMbit:
          type: number
          title: downlink_mbit
          format: double
        copyAhead:
          type: boolean
          title: copy_ahead
      title: SetUplinkResponse
      additionalProperties: false
    driftdesk.v1.Setting:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
        source:
          type: string
          title: source
          description: '"site" or "cluster" for an order, "files" for what was carried over from nodes'' files, or "default".'
        by:
          type: string
          title: by
          description: Who gave the order.
        differingFiles:
          type: object
          title: differing_files
          additionalProperties:
            type: string
            title: value
          description: The other values that nodes' files have, by node. They are ignored.
      title: Setting
      additionalProperties: false
    driftdesk.v1.Setting.DifferingFilesEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: DifferingFilesEntry
      additionalProperties: false
    driftdesk.v1.SettingOrder:
      type: object
      properties:
        key:
          type: string
          title: key
        site:
          type: string
          title: site
          description: Empty for the cluster.
        value:
          type: string
          title: value
          description: Empty if it withdraws the value.
        issued:
          title: issued
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: SettingOrder
      additionalProperties: false
    driftdesk.v1.Sighting:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.LostDesktop'
        erased:
          type: boolean
          title: erased
        owned:
          type: boolean
          title: owned
          description: The site owns it, or will once the sites in question are declared lost.
        orphaned:
          type: boolean
          title: orphaned
          description: The site has a standby that waits for an operator's decision.
        sole:
          type: boolean
          title: sole
          description: It was erased by a site that knew it to have no twin.
      title: Sighting
      additionalProperties: false
      description: What one site knows of a name.
    driftdesk.v1.Site:
      type: object
      properties:
        name:
          type: string
          title: name
        error:
          type: string
          title: error
          description: Why the site did not answer. The other fields are then empty, but for alarm_details.
        leader:
          type: string
          title: leader
          description: The node that leads the site's ledger, or empty while it has no quorum.
        nodes:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Node'
          title: nodes
        desktops:
          type: integer
          title: desktops
        moves:
          type: integer
          title: moves
          description: Requested moves out of this site that have not ended.
        degradedDesktops:
          type: integer
          title: degraded_desktops
          description: Desktops that have fewer than three current replicas.
        alarms:
          type: array
          items:
            type: string
          title: alarms
          description: What an operator should look at.
        alarmDetails:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Alarm'
          title: alarm_details
          description: The same with their codes, and the error too if there is one.
        draining:
          type: boolean
          title: draining
        movesPaused:
          type: boolean
          title: moves_paused
        out:
          title: out
          description: The uplink's two directions. Only Status sets them, and not if the site's leader did not answer.
          $ref: '#/components/schemas/driftdesk.v1.LinkLoad'
        in:
          title: in
          $ref: '#/components/schemas/driftdesk.v1.LinkLoad'
        copyAheadOff:
          type: boolean
          title: copy_ahead_off
        uplinkMbit:
          type: number
          title: uplink_mbit
          format: double
          description: The uplink's rate as SetUplink has set it. Zero leaves it to the nodes' files.
        downlinkMbit:
          type: number
          title: downlink_mbit
          format: double
          description: Its rate inwards, if SetUplink has set another.
        rebalancing:
          type: boolean
          title: rebalancing
          description: Desktops are being spread over its nodes, or will be in the next lull.
        rebootedDesktops:
          type: integer
          title: rebooted_desktops
          description: Desktops that have lost their memory to a fault in the last 24 hours.
        unreachableDesktops:
          type: integer
          title: unreachable_desktops
          description: Desktops that should run, and have no host that is up.
        sleepingDesktops:
          type: integer
          title: sleeping_desktops
        protocol:
          type: integer
          title: protocol
          description: The protocol version of its ledger, or 0 from a release that speaks at most 2.
        lostSites:
          type: array
          items:
            type: string
          title: lost_sites
          description: Those that its ledger has as lost. Only Status sets them.
        offsite:
          title: offsite
          description: Unset before protocol version 6.
          $ref: '#/components/schemas/driftdesk.v1.OffsiteCopies'
      title: Site
      additionalProperties: false
    driftdesk.v1.SiteForecast:
      type: object
      properties:
        site:
          type: string
          title: site
        moves:
          type: integer
          title: moves
          description: To or from the site.
        late:
          type: integer
          title: late
        onTimePercent:
          type:
            - number
            - "null"
          title: on_time_percent
          format: double
        in:
          title: in
          description: Unset for a direction with no move.
          $ref: '#/components/schemas/driftdesk.v1.LinkDemand'
        out:
          title: out
          $ref: '#/components/schemas/driftdesk.v1.LinkDemand'
        mbit:
          type: number
          title: mbit
          format: double
          description: The link's rate in its slower direction, as set or supposed, and then in each.
        inMbit:
          type: number
          title: in_mbit
          format: double
        outMbit:
          type: number
          title: out_mbit
          format: double
        neededMbit:
          type: number
          title: needed_mbit
          format: double
          description: 'For a site under 97%: the rate that reaches that if no other link is short, or zero if none does.'
        lateWithRoom:
          type: integer
          title: late_with_room
          description: Of the late moves, those that the links would carry in time. They are expected to be late since such moves lately were.
      title: SiteForecast
      additionalProperties: false
    driftdesk.v1.SiteMeasures:
      type: object
      properties:
        name:
          type: string
          title: name
        nodes:
          type: integer
          title: nodes
        mbit:
          type: number
          title: mbit
          format: double
          description: The link's rate outwards, and inwards. Zero for the second means the same.
        downlinkMbit:
          type: number
          title: downlink_mbit
          format: double
        copyAhead:
          type: boolean
          title: copy_ahead
        closed:
          type: boolean
          title: closed
          description: It is drained, or its moves are paused.
        coreUse:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.CoreUse'
          title: core_use
          description: Through the last day, oldest first.
        moveCost:
          title: move_cost
          description: For how long one move takes all the cores that it has to spare. Zero if that has not shown.
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: SiteMeasures
      additionalProperties: false
    driftdesk.v1.SiteSettings:
      type: object
      properties:
        site:
          type: string
          title: site
        settings:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Setting'
          title: settings
        orders:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.SettingOrder'
          title: orders
          description: The latest that the site has for each key, for the cluster and for itself.
        latest:
          title: latest
          description: Of the latest order that it has for any site.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        longestLease:
          title: longest_lease
          description: The longest lease that it has granted and that may still run. A recovery may wait so long.
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: SiteSettings
      additionalProperties: false
    driftdesk.v1.SiteSilent:
      type: object
      title: SiteSilent
      additionalProperties: false
      description: 'A detail of an UNAVAILABLE error: a whole site has not answered for some seconds, so this is no brief fault.'
    driftdesk.v1.SiteSkew:
      type: object
      properties:
        site:
          type: string
          title: site
        named:
          type: boolean
          title: named
          description: The name means these layers there.
        desktops:
          type: integer
          title: desktops
        lacks:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Lack'
          title: lacks
          description: Bottom first. Empty if every node that answered has every layer.
      title: SiteSkew
      additionalProperties: false
    driftdesk.v1.SleepDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        seen:
          type: string
          title: seen
      title: SleepDesktopRequest
      additionalProperties: false
    driftdesk.v1.SleepDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
      title: SleepDesktopResponse
      additionalProperties: false
    driftdesk.v1.SlowRoute:
      type: object
      properties:
        site:
          type: string
          title: site
          description: In order of name.
        otherSite:
          type: string
          title: other_site
        moves:
          type: integer
          title: moves
          description: Those in either direction that count, and those of them that were late in that way.
        late:
          type: integer
          title: late
        wait:
          title: wait
          description: The median of what the late ones took.
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: SlowRoute
      additionalProperties: false
      description: A pair of sites between which moves were overdue in the last day, though nothing held them and their links had room.
    driftdesk.v1.Snapshot:
      type: object
      properties:
        id:
          type: string
          title: id
          description: Wherever a request takes a snapshot, this will do as well as the name.
        name:
          type: string
          title: name
        kind:
          type: string
          title: kind
          description: '"named", "undo", or for one of the schedule''s "hourly", "daily" or "weekly".'
        taken:
          title: taken
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        by:
          type: string
          title: by
        byUser:
          type: boolean
          title: by_user
        diskBytes:
          type:
            - integer
            - string
          title: disk_bytes
          format: int64
        sites:
          type: array
          items:
            type: string
          title: sites
          description: Those that have it, and have answered. A user is not shown the nodes.
        nodes:
          type: array
          items:
            type: string
          title: nodes
        stray:
          type: boolean
          title: stray
          description: It may have writes that the disk lost in a recovery or a restore.
        user:
          type: string
          title: user
          description: Whose desktop it was then, or had last been.
        otherUser:
          type: boolean
          title: other_user
          description: That is another person than the desktop's present or last user, even if the name is the same.
      title: Snapshot
      additionalProperties: false
    driftdesk.v1.Span:
      type: object
      properties:
        from:
          title: from
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: Span
      additionalProperties: false
    driftdesk.v1.Spread:
      type: object
      properties:
        median:
          title: median
          $ref: '#/components/schemas/google.protobuf.Duration'
        p95:
          title: p95
          $ref: '#/components/schemas/google.protobuf.Duration'
        max:
          title: max
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: Spread
      additionalProperties: false
    driftdesk.v1.StackImageRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        site:
          type: string
          title: site
          description: Empty means the site of the node that takes the call.
        layers:
          type: array
          items:
            type: string
          title: layers
        seen:
          type: string
          title: seen
      title: StackImageRequest
      additionalProperties: false
    driftdesk.v1.StackImageResponse:
      type: object
      properties:
        image:
          title: image
          $ref: '#/components/schemas/driftdesk.v1.Image'
      title: StackImageResponse
      additionalProperties: false
    driftdesk.v1.Stall:
      type: object
      properties:
        ended:
          title: ended
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        length:
          title: length
          $ref: '#/components/schemas/google.protobuf.Duration'
        cause:
          type: string
          title: cause
        rebooted:
          type: boolean
          title: rebooted
        lengthAtMost:
          title: length_at_most
          description: Set if no node saw the stall begin, as in a power cut, or end. It then lasted between length and this.
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: Stall
      additionalProperties: false
    driftdesk.v1.Standby:
      type: object
      properties:
        site:
          type: string
          title: site
        error:
          type: string
          title: error
          description: Why the site did not answer.
        keeper:
          type: string
          title: keeper
          description: The node that keeps it. Empty if the site has none, or did not answer.
        refreshed:
          type: boolean
          title: refreshed
          description: 'Idle link time is used to refresh it: the desktop is likely to go there, and neither site forbids the copying.'
        bytesBehind:
          type:
            - integer
            - string
          title: bytes_behind
          format: int64
          description: |-
            What it lacked, before encoding, when the desktop's host last compared the two.
             Both are unset if it has not, or if the keeper no longer holds what was compared.
        compared:
          title: compared
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        obstacle:
          type: string
          title: obstacle
          description: Why the desktop's user could not have it moved there now.
        diskAsOf:
          title: disk_as_of
          description: The moment to which the disk would go back if the desktop's site were lost. Unset if the keeper has no checkpoint.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: Standby
      additionalProperties: false
    driftdesk.v1.StandbyContent:
      type: object
      properties:
        diskRoot:
          type: string
          title: disk_root
          format: byte
          description: The roots of the hash trees.
        memoryRoot:
          type: string
          title: memory_root
          format: byte
        receiving:
          type: boolean
          title: receiving
          description: The desktop's host has just compared the copy with the desktop, and is changing it.
      title: StandbyContent
      additionalProperties: false
    driftdesk.v1.StartDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        seen:
          type: string
          title: seen
      title: StartDesktopRequest
      additionalProperties: false
    driftdesk.v1.StartDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
      title: StartDesktopResponse
      additionalProperties: false
    driftdesk.v1.StartDrainRequest:
      type: object
      properties:
        target:
          type: string
          title: target
          description: A site, or a node as SITE/NAME.
        removing:
          type: boolean
          title: removing
          description: For a node. It is refused if the site would be left with fewer than three. ExpelNode may follow once the drain is done.
        to:
          type: array
          items:
            type: string
          title: to
          description: For a site. Empty means every other site that answers and is not being drained.
        seen:
          type: string
          title: seen
      title: StartDrainRequest
      additionalProperties: false
    driftdesk.v1.StartDrainResponse:
      type: object
      properties:
        drain:
          title: drain
          $ref: '#/components/schemas/driftdesk.v1.Drain'
      title: StartDrainResponse
      additionalProperties: false
    driftdesk.v1.StatusRequest:
      type: object
      properties:
        site:
          type: string
          title: site
          description: Empty means every site.
      title: StatusRequest
      additionalProperties: false
    driftdesk.v1.StatusResponse:
      type: object
      properties:
        node:
          type: string
          title: node
          description: The node that took the call.
        sites:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Site'
          title: sites
      title: StatusResponse
      additionalProperties: false
    driftdesk.v1.StayAwakeRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        length:
          title: length
          description: From now, and a week at most. It replaces the last, and zero ends that.
          $ref: '#/components/schemas/google.protobuf.Duration'
        seen:
          type: string
          title: seen
      title: StayAwakeRequest
      additionalProperties: false
    driftdesk.v1.StayAwakeResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
      title: StayAwakeResponse
      additionalProperties: false
    driftdesk.v1.StopDesktopRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        force:
          type: boolean
          title: force
          description: Cuts a virtual machine's power, and does not ask it to shut down.
        timeout:
          title: timeout
          description: How long a virtual machine has to shut down. Unset means a minute.
          $ref: '#/components/schemas/google.protobuf.Duration'
        seen:
          type: string
          title: seen
      title: StopDesktopRequest
      additionalProperties: false
    driftdesk.v1.StopDesktopResponse:
      type: object
      properties:
        desktop:
          title: desktop
          $ref: '#/components/schemas/driftdesk.v1.Desktop'
      title: StopDesktopResponse
      additionalProperties: false
    driftdesk.v1.TakeSnapshotRequest:
      type: object
      properties:
        requestId:
          type: string
          title: request_id
          description: Chosen by the caller, so that repeating the call does no harm.
        name:
          type: string
          title: name
        snapshot:
          type: string
          title: snapshot
        seen:
          type: string
          title: seen
      title: TakeSnapshotRequest
      additionalProperties: false
    driftdesk.v1.TakeSnapshotResponse:
      type: object
      properties:
        snapshot:
          title: snapshot
          $ref: '#/components/schemas/driftdesk.v1.Snapshot'
      title: TakeSnapshotResponse
      additionalProperties: false
    driftdesk.v1.TimeSpent:
      type: object
      properties:
        queued:
          title: queued
          description: Waiting for its turn on a link.
          $ref: '#/components/schemas/google.protobuf.Duration'
        sending:
          title: sending
          $ref: '#/components/schemas/google.protobuf.Duration'
        held:
          title: held
          description: Unable to use a turn.
          $ref: '#/components/schemas/google.protobuf.Duration'
        queuedAt:
          type: string
          title: queued_at
          description: The site whose uplink it waited for longest, if that is known.
        heldBy:
          type: string
          title: held_by
          description: What held it longest.
      title: TimeSpent
      additionalProperties: false
      description: Where a move's time went. The three parts add up to what it took.
    driftdesk.v1.Token:
      type: object
      properties:
        id:
          type: string
          title: id
        user:
          type: string
          title: user
        state:
          title: state
          $ref: '#/components/schemas/driftdesk.v1.TokenState'
        issued:
          title: issued
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        issuedBy:
          type: string
          title: issued_by
        expires:
          title: expires
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        desktops:
          type: array
          items:
            type: string
          title: desktops
        userGeneration:
          type:
            - integer
            - string
          title: user_generation
          format: int64
          description: As in Desktop.
        endorsement:
          type: string
          title: endorsement
          format: byte
          description: As in IssueTokenRequest.
        doubted:
          type: boolean
          title: doubted
          description: A site that lists it has been restored, and may have forgotten its revocation. It is handed on to no further desktop meanwhile.
        suspended:
          type: boolean
          title: suspended
          description: A site that lists it lets nobody in with it until ConfirmRestore. Its state stays live, since it still counts and can be revoked.
      title: Token
      additionalProperties: false
      description: A user's token, without its secret.
    driftdesk.v1.TokenState:
      type: string
      title: TokenState
      enum:
        - TOKEN_STATE_UNSPECIFIED
        - TOKEN_STATE_LIVE
        - TOKEN_STATE_EXPIRED
        - TOKEN_STATE_REVOKED
    driftdesk.v1.Traffic:
      type: object
      properties:
        start:
          title: start
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        length:
          title: length
          $ref: '#/components/schemas/google.protobuf.Duration'
        in:
          title: in
          $ref: '#/components/schemas/driftdesk.v1.LinkUse'
        out:
          title: out
          $ref: '#/components/schemas/driftdesk.v1.LinkUse'
      title: Traffic
      additionalProperties: false
      description: What an uplink carried in one period.
    driftdesk.v1.VerifyImageRequest:
      type: object
      properties:
        name:
          type: string
          title: name
          description: Empty means every layer that the nodes hold.
        site:
          type: string
          title: site
          description: Empty means every site.
      title: VerifyImageRequest
      additionalProperties: false
    driftdesk.v1.VerifyImageResponse:
      type: object
      properties:
        checks:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.LayerCheck'
          title: checks
        unreachable:
          type: array
          items:
            type: string
          title: unreachable
          description: Nodes that were not checked, and sites that did not say what the name means.
        missing:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.Image'
          title: missing
          description: The images that have a layer of which no node that answers has a copy, each with the site that lists it.
      title: VerifyImageResponse
      additionalProperties: false
    driftdesk.v1.VerifyLayersRequest:
      type: object
      properties:
        layers:
          type: array
          items:
            type: string
          title: layers
          description: Empty means every layer that the node holds.
      title: VerifyLayersRequest
      additionalProperties: false
    driftdesk.v1.VerifyLayersResponse:
      type: object
      properties:
        checks:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.LayerCheck'
          title: checks
      title: VerifyLayersResponse
      additionalProperties: false
    driftdesk.v1.WatchMoveRequest:
      type: object
      properties:
        name:
          type: string
          title: name
        id:
          type: string
          title: id
          description: Empty means the latest move.
      title: WatchMoveRequest
      additionalProperties: false
    driftdesk.v1.WatchMoveResponse:
      type: object
      properties:
        move:
          title: move
          $ref: '#/components/schemas/driftdesk.v1.Move'
      title: WatchMoveResponse
      additionalProperties: false
    driftdesk.v1.WatchSitesRequest:
      type: object
      title: WatchSitesRequest
      additionalProperties: false
    driftdesk.v1.WatchSitesResponse:
      type: object
      properties:
        node:
          type: string
          title: node
          description: The node that took the call, and whose token it carried.
        operator:
          type: string
          title: operator
        role:
          type: string
          title: role
        sites:
          type: array
          items:
            type: string
          title: sites
          description: Every site, sorted.
        observations:
          type: array
          items:
            $ref: '#/components/schemas/driftdesk.v1.ObserveSiteResponse'
          title: observations
          description: Those that have answered or failed since the last message. One that failed has its error, and its nodes' names.
      title: WatchSitesResponse
      additionalProperties: false
    driftdesk.v1.Weekdays:
      type: object
      properties:
        days:
          type: array
          items:
            type: integer
          title: days
          description: From 0 for Sunday to 6.
      title: Weekdays
      additionalProperties: false
    google.protobuf.Duration:
      type: string
      format: duration
      description: |-
        A Duration represents a signed, fixed-length span of time represented
         as a count of seconds and fractions of seconds at nanosecond
         resolution. It is independent of any calendar and concepts like "day"
         or "month". It is related to Timestamp in that the difference between
         two Timestamp values is a Duration and it can be added or subtracted
         from a Timestamp. Range is approximately +-10,000 years.

         # Examples

         Example 1: Compute Duration from two Timestamps in pseudo code.

             Timestamp start = ...;
             Timestamp end = ...;
             Duration duration = ...;

             duration.seconds = end.seconds - start.seconds;
             duration.nanos = end.nanos - start.nanos;

             if (duration.seconds < 0 && duration.nanos > 0) {
               duration.seconds += 1;
               duration.nanos -= 1000000000;
             } else if (duration.seconds > 0 && duration.nanos < 0) {
               duration.seconds -= 1;
               duration.nanos += 1000000000;
             }

         Example 2: Compute Timestamp from Timestamp + Duration in pseudo code.

             Timestamp start = ...;
             Duration duration = ...;
             Timestamp end = ...;

             end.seconds = start.seconds + duration.seconds;
             end.nanos = start.nanos + duration.nanos;

             if (end.nanos < 0) {
               end.seconds -= 1;
               end.nanos += 1000000000;
             } else if (end.nanos >= 1000000000) {
               end.seconds += 1;
               end.nanos -= 1000000000;
             }

         Example 3: Compute Duration from datetime.timedelta in Python.

             td = datetime.timedelta(days=3, minutes=10)
             duration = Duration()
             duration.FromTimedelta(td)

         # JSON Mapping

         In JSON format, the Duration type is encoded as a string rather than an
         object, where the string ends in the suffix "s" (indicating seconds) and
         is preceded by the number of seconds, with nanoseconds expressed as
         fractional seconds. For example, 3 seconds with 0 nanoseconds should be
         encoded in JSON format as "3s", while 3 seconds and 1 nanosecond should
         be expressed in JSON format as "3.000000001s", and 3 seconds and 1
         microsecond should be expressed in JSON format as "3.000001s".
    google.protobuf.Timestamp:
      type: string
      examples:
        - "2023-01-15T01:30:15.01Z"
        - "2024-12-25T12:00:00Z"
      format: date-time
      description: |-
        A Timestamp represents a point in time independent of any time zone or local
         calendar, encoded as a count of seconds and fractions of seconds at
         nanosecond resolution. The count is relative to an epoch at UTC midnight on
         January 1, 1970, in the proleptic Gregorian calendar which extends the
         Gregorian calendar backwards to year one.

         All minutes are 60 seconds long. Leap seconds are "smeared" so that no leap
         second table is needed for interpretation, using a [24-hour linear
         smear](https://developers.google.com/time/smear).

         The range is from 0001-01-01T00:00:00Z to 9999-12-31T23:59:59.999999999Z. By
         restricting to that range, we ensure that we can convert to and from [RFC
         3339](https://www.ietf.org/rfc/rfc3339.txt) date strings.

         # Examples

         Example 1: Compute Timestamp from POSIX `time()`.

             Timestamp timestamp;
             timestamp.set_seconds(time(NULL));
             timestamp.set_nanos(0);

         Example 2: Compute Timestamp from POSIX `gettimeofday()`.

             struct timeval tv;
             gettimeofday(&tv, NULL);

             Timestamp timestamp;
             timestamp.set_seconds(tv.tv_sec);
             timestamp.set_nanos(tv.tv_usec * 1000);

         Example 3: Compute Timestamp from Win32 `GetSystemTimeAsFileTime()`.

             FILETIME ft;
             GetSystemTimeAsFileTime(&ft);
             UINT64 ticks = (((UINT64)ft.dwHighDateTime) << 32) | ft.dwLowDateTime;

             // A Windows tick is 100 nanoseconds. Windows epoch 1601-01-01T00:00:00Z
             // is 11644473600 seconds before Unix epoch 1970-01-01T00:00:00Z.
             Timestamp timestamp;
             timestamp.set_seconds((INT64) ((ticks / 10000000) - 11644473600LL));
             timestamp.set_nanos((INT32) ((ticks % 10000000) * 100));

         Example 4: Compute Timestamp from Java `System.currentTimeMillis()`.

             long millis = System.currentTimeMillis();

             Timestamp timestamp = Timestamp.newBuilder().setSeconds(millis / 1000)
                 .setNanos((int) ((millis % 1000) * 1000000)).build();


         Example 5: Compute Timestamp from Java `Instant.now()`.

             Instant now = Instant.now();

             Timestamp timestamp =
                 Timestamp.newBuilder().setSeconds(now.getEpochSecond())
                     .setNanos(now.getNano()).build();


         Example 6: Compute Timestamp from current time in Python.

             timestamp = Timestamp()
             timestamp.GetCurrentTime()

         # JSON Mapping

         In JSON format, the Timestamp type is encoded as a string in the
         [RFC 3339](https://www.ietf.org/rfc/rfc3339.txt) format. That is, the
         format is "{year}-{month}-{day}T{hour}:{min}:{sec}[.{frac_sec}]Z"
         where {year} is always expressed using four digits while {month}, {day},
         {hour}, {min}, and {sec} are zero-padded to two digits each. The fractional
         seconds, which can go up to 9 digits (i.e. up to 1 nanosecond resolution),
         are optional. The "Z" suffix indicates the timezone ("UTC"); the timezone
         is required. A proto3 JSON serializer should always use UTC (as indicated by
         "Z") when printing the Timestamp type and a proto3 JSON parser should be
         able to accept both UTC and other timezones (as indicated by an offset).

         For example, "2017-01-15T01:30:15.01Z" encodes 15.01 seconds past
         01:30 UTC on January 15, 2017.

         In JavaScript, one can convert a Date object to this format using the
         standard
         [toISOString()](https://developer.mozilla.org/en-US/docs/Web/JavaScript/Reference/Global_Objects/Date/toISOString)
         method. In Python, a standard `datetime.datetime` object can be converted
         to this format using
         [`strftime`](https://docs.python.org/2/library/time.html#time.strftime) with
         the time format spec '%Y-%m-%dT%H:%M:%S.%fZ'. Likewise, in Java, one can use
         the Joda Time's [`ISODateTimeFormat.dateTime()`](
         http://www.joda.org/joda-time/apidocs/org/joda/time/format/ISODateTimeFormat.html#dateTime%2D%2D
         ) to obtain a formatter capable of generating timestamps in this format.
security: []
tags:
  - name: driftdesk.v1.DriftdeskService
    description: |-
      Every node serves the whole API, and passes a call on to the node that can answer it.
       Calls carry "Authorization: Bearer TOKEN", or a signature as the Go client's do. A call that fails with UNAVAILABLE may be repeated.
       A user's token may call only GetDesktop, RequestMove, WatchMove, PrepareMove and ListGateways, for that user's desktops.
       A request in JSON is refused if it has an unknown field.

       An order has a field, seen, for the revision that its sender saw. GetDesktop gives that of a desktop, and GetRevision any other.
       The order fails with FAILED_PRECONDITION, and the detail Overtaken, if another has since changed what it depends on.
       A repeat should carry the same revision. If the field is empty, the node that takes the call fills it in.
  - name: driftdesk.v1.ForecastService
    description: Nodes do not serve this, since it takes seconds of every core. 'driftdesk console' does, for its page.
