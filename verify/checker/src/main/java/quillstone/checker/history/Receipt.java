package quillstone.checker.history;

import com.fasterxml.jackson.annotation.JsonFormat;

/** An entry of the list of takedowns. Its reason names the takedown {@code write}. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Receipt(int key, long write, boolean erased) {}
