/** @param {Line} request */
export function fieldsOf(request: Line): string;
export namespace DISCONNECTED {
    let ok: boolean;
    let error: string;
    let hint: string;
}
/** One connection to the application socket. It always reads, so that no reply is stuck behind a message. */
export class Connection {
    /** @param {(event: Line) => void} onEvent */
    constructor(onEvent: (event: Line) => void);
    hasEnded: boolean;
    /** @type {Promise<void>} */
    ended: Promise<void>;
    /** @param {string} data */
    connect(data: string): Promise<void>;
    /** @param {Line} request @param {(reply: Line) => void} [onReply] */
    write(request: Line, onReply?: (reply: Line) => void): void;
    /** @param {string} fields which are JSON already, without their braces @param {(reply: Line) => void} [onReply] */
    writeFields(fields: string, onReply?: (reply: Line) => void): void;
    /** @param {Line} request @returns {Promise<Line>} */
    call(request: Line): Promise<Line>;
    /** What has been written is still sent, as far as the router takes it at once. */
    close(): void;
    #private;
}
export type Line = Record<string, any>;
