// The part of noVNC that the page uses. packaging/build-page.sh fetches it.
declare module '*/novnc/core/rfb.js' {
  export default class RFB extends EventTarget {
    constructor(target: HTMLElement, channel: object)
    background: string
    scaleViewport: boolean
    resizeSession: boolean
    focusOnClick: boolean
    focus(): void
    disconnect(): void
    sendCtrlAltDel(): void
    sendKey(keysym: number, code: string | null, down?: boolean): void

    static messages: { clientCutText(socket: object, data: Uint8Array, extended: boolean): void }
    _sock: { rQwait(what: string, bytes: number, back: number): boolean, rQpeekBytes(bytes: number): Uint8Array }
    _rfbConnectionState: string
    _clipboardText: string | null
    _handleServerCutText(): boolean
  }
}

// Go's own wasm_exec.js defines this.
declare class Go {
  argv: string[]
  importObject: WebAssembly.Imports
  run(instance: WebAssembly.Instance): Promise<void>
}
