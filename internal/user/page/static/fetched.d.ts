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
    clipboardPasteFrom(text: string): void
  }
}

// Go's own wasm_exec.js defines this.
declare class Go {
  argv: string[]
  importObject: WebAssembly.Imports
  run(instance: WebAssembly.Instance): Promise<void>
}
